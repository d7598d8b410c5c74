// The list of stations below the station's input. Typing narrows it to the names that contain the text.

import { SCAN_TIMEOUT_MS, fetchJson } from "./api.js";
import { createHtml, formatCount, getElement } from "./dom.js";

/** Listing costs the peer two scans for each station, so a large network is listed only in part. */
const PAGE_STATION_COUNT = 1000;
const MAX_LIST_AGE_MS = 60_000;
const PREFIX_STATION_COUNT = 50;
const PREFIX_DELAY_MS = 250;

const input = getElement("station");
const list = getElement("stations");
const names = new Set();
/** The state of the first page: "loading", "failed", "partial" or "complete". */
let listState = "failed";
let listTime = 0;
let filterText = "";
let selectedIndex = -1;
let prefixTimer;

const listOptions = () => [...list.querySelectorAll("[role=option]")];

function renderList() {
  const matches = [...names].filter((name) => name.toLowerCase().includes(filterText.toLowerCase()));
  matches.sort(new Intl.Collator("en", { numeric: true }).compare);
  const note = {
    loading: "Listing the stations…",
    failed: "The stations could not be listed.",
    partial: `Only ${formatCount(names.size)} stations are listed. Type the start of a name for others.`,
    complete: matches.length === 0 ? "No station has this in its name." : "",
  }[listState];
  list.replaceChildren(
    ...matches.map((name, index) => createHtml("li", { role: "option", id: `station-${index}` }, name)),
    ...(note ? [createHtml("li", { role: "presentation" }, note)] : []),
  );
  selectOption(-1);
}

function selectOption(index) {
  selectedIndex = index;
  const options = listOptions();
  options.forEach((option, optionIndex) => option.setAttribute("aria-selected", optionIndex === index));
  options[index]?.scrollIntoView({ block: "nearest" });
  input.setAttribute("aria-activedescendant", options[index]?.id ?? "");
}

/** Adds one page to the names. Returns it, or null after a failure. */
async function loadPage(start, limit) {
  const page = await fetchJson("stations", { start, limit }, SCAN_TIMEOUT_MS).catch(() => null);
  for (const { station } of page?.stations ?? []) names.add(station);
  return page;
}

async function refreshList() {
  if (listState === "loading" || (listState !== "failed" && Date.now() - listTime < MAX_LIST_AGE_MS)) return;
  listState = "loading";
  const page = await loadPage("", PAGE_STATION_COUNT);
  listState = !page ? "failed" : page.complete && page.next_key === null ? "complete" : "partial";
  listTime = Date.now();
  renderList();
}

function setOpen(isOpen) {
  list.hidden = !isOpen;
  input.setAttribute("aria-expanded", isOpen);
}

function openList(text) {
  filterText = text;
  refreshList();
  renderList();
  setOpen(true);
}

function chooseStation(name) {
  input.value = name;
  setOpen(false);
  input.form.requestSubmit();
}

// A name that is already in the input does not narrow the list.
for (const type of ["focus", "click"]) input.addEventListener(type, () => list.hidden && openList(""));
input.addEventListener("blur", () => setOpen(false));
input.addEventListener("input", () => {
  openList(input.value);
  clearTimeout(prefixTimer);
  if (listState === "partial") {
    prefixTimer = setTimeout(() => loadPage(input.value, PREFIX_STATION_COUNT).then(renderList), PREFIX_DELAY_MS);
  }
});
input.addEventListener("keydown", (event) => {
  const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
  if (step) {
    event.preventDefault();
    if (list.hidden) openList("");
    selectOption(Math.max(0, Math.min(listOptions().length - 1, selectedIndex + step)));
  } else if (event.key === "Enter" && !list.hidden && selectedIndex >= 0) {
    event.preventDefault();
    chooseStation(listOptions()[selectedIndex].textContent);
  } else if (event.key === "Enter" || event.key === "Escape") {
    setOpen(false);
  }
});
// The input keeps the focus, or the list would close before the click.
list.addEventListener("mousedown", (event) => event.preventDefault());
list.addEventListener("click", ({ target }) => target.role === "option" && chooseStation(target.textContent));
