// Suggests the stations that start with the typed text, in any letter case.

import { fetchJson } from "./api.js";
import { createHtml, getElement, setText } from "./dom.js";

const SUGGESTION_COUNT = 12;
/** In a network with more stations, only common spellings of the text are searched beyond these. */
const LISTED_COUNT = 1000;
const LIST_LIFETIME_MS = 60_000;

const stationInput = getElement("station");
let [firstPage, listTime] = [null, 0];

/** Suggestions are only a hint, so a failure gives none. */
const fetchPage = (start, limit) =>
  fetchJson("stations", { start, limit, no_times: true }).catch(() => ({ stations: [], complete: false, next_key: null }));

export async function suggestStations() {
  const text = stationInput.value;
  if (Date.now() - listTime > LIST_LIFETIME_MS) [firstPage, listTime] = [fetchPage("", LISTED_COUNT), Date.now()];
  const pages = [await firstPage];
  const lowercase = text.toLowerCase();
  const spellings = [text, lowercase, text.toUpperCase(), lowercase.replace(/^./u, (first) => first.toUpperCase())];
  const starts = new Set(pages[0].complete && pages[0].next_key === null ? [text] : spellings);
  pages.push(...(await Promise.all([...starts].map((start) => fetchPage(start, SUGGESTION_COUNT + 1)))));
  if (text !== stationInput.value) return;
  const names = new Set(pages.flatMap((page) => page.stations.map(({ station }) => station)));
  const matches = [...names].filter((name) => name.toLowerCase().startsWith(lowercase));
  getElement("stations").replaceChildren(...matches.slice(0, SUGGESTION_COUNT).map((value) => createHtml("option", { value })));
  const isComplete = pages.every((page) => page.complete);
  setText("suggestion-note", matches.length > SUGGESTION_COUNT ? "More stations match: type on." : isComplete ? "" : "Some stations could not be listed.");
}
