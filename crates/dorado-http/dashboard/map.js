// Plots the registered stations by their coordinates, with their latest values.

import { fetchJson } from "./api.js";
import { createHtml, createLabel, createLine, formatQuantity, getElement, roundUpStep, setText } from "./dom.js";
import { renderMarks } from "./marks.js";
import { formatTime, formatValue } from "./plot.js";
import { describeReload, getAvailability, isReloadDue } from "./reload.js";
import { compareKeys } from "./ring.js";

const WORLD = "-180,-90,180,90";
const TIMEOUT_MS = 120_000;
const PAGE_STATION_COUNT = 10_000;
/** The values of more stations cost the peer too much to be loaded unasked. */
const MAX_AUTOMATIC_COUNT = 500;
const RELOAD_INTERVAL_MS = 300_000;
/** An older value is drawn hollow. */
const MAX_CURRENT_AGE_MS = 3 * 3_600_000;
const MARGIN = 36;

const fieldSelect = getElement("map-field");
let stations = [];
let readings = new Map();
/** The last load, as `reload.js` describes it, with `hasValues` and the `missing` intervals of keys. */
let load = null;
let [isLoading, renderedWidth] = [false, 0];

function setResult(text, level) {
  setText("map-result", text);
  getElement("map-result").dataset.level = level;
}

/** Returns the stations with coordinates, and the pages, which report what is missing. */
async function fetchStations() {
  const pages = [];
  for (let start = ""; start !== null; start = pages.at(-1).next_key) {
    pages.push(await fetchJson("stations", { bbox: WORLD, no_times: true, limit: PAGE_STATION_COUNT, start }, TIMEOUT_MS));
  }
  return [pages.flatMap((page) => page.stations).map(({ station, details }) => ({ station, ...details })), pages];
}

async function loadMap(isRequested) {
  const [button, availability] = [getElement("map-update"), getAvailability()];
  let [hasValues, missing] = [false, []];
  button.disabled = isLoading = true;
  try {
    const [found, answers] = await fetchStations();
    // An unreadable part of the registry does not remove the stations that were found earlier.
    const earlier = answers.every((page) => page.complete) ? [] : stations;
    const known = [...new Map([...earlier, ...found].map((entry) => [entry.station, entry])).values()];
    hasValues = found.length > 0 && (isRequested || found.length <= MAX_AUTOMATIC_COUNT);
    const answer = hasValues ? await fetchJson("readings", { bbox: WORLD, latest: true, units: "metric" }, TIMEOUT_MS) : null;
    if (answer) answers.push(answer);
    [stations, readings] = [known, new Map(answer?.readings.map((row) => [row.station, row]))];
    missing = answers.flatMap((part) => part.missing);
    const count = `${formatQuantity(stations.length, "station")} with coordinates at ${formatTime(Date.now())}.`;
    if (missing.length > 0) setResult(`Incomplete: stations or values may be missing (${missing[0].reason}). ${count}`, "critical");
    else if (answers.some((part) => part.closed_losses?.length)) setResult(`${count} A closed loss may have removed some.`, "warning");
    else if (found.length === 0) setResult("No station has coordinates. Set them with “dorado station set”.", "unknown");
    else setResult(hasValues ? count : `${count} “Update” loads their values.`, "unknown");
  } catch (error) {
    [readings, missing] = [new Map(), [{ start: "", end: null }]];
    setResult(`The stations could not be loaded: ${error.message}.`, "critical");
  }
  const isLarge = stations.length > MAX_AUTOMATIC_COUNT;
  load = { availability, endTime: Date.now(), isComplete: missing.length === 0, isLarge, hasValues, missing };
  button.disabled = isLoading = false;
  setText("map-reload", describeReload(load, RELOAD_INTERVAL_MS));
  renderFields();
  renderMap();
}

function renderFields() {
  const labels = new Set([...readings.values()].flatMap((row) => Object.keys(row).filter((label) => Number.isFinite(row[label]))));
  const sorted = [...labels].sort();
  fieldSelect.replaceChildren(...sorted.map((label) => createHtml("option", { value: label }, label)));
  fieldSelect.value = [localStorage.getItem("map-field"), "temperature[degC]", sorted[0]].find((label) => labels.has(label)) ?? "";
  fieldSelect.hidden = labels.size === 0;
}

/** Returns the longitude east of the widest gap, so that stations across the date line stay together. */
function findWesternLongitude() {
  const sorted = Float64Array.from(stations, ({ longitude }) => longitude).sort();
  const measureGap = (index) => sorted[index] - (index > 0 ? sorted[index - 1] : sorted.at(-1) - 360);
  return sorted[sorted.reduce((best, _, index) => (measureGap(index) > measureGap(best) ? index : best), 0)];
}

const findBounds = (numbers) => numbers.reduce(([low, high], number) => [Math.min(low, number), Math.max(high, number)], [Infinity, -Infinity]);

function createGrid(origin, scale, length, createLineAt) {
  const step = roundUpStep(90 / Math.abs(scale));
  const [low, high] = findBounds([origin, origin + length / scale]);
  const elements = [];
  for (let index = Math.ceil(low / step); index * step <= high; index++) {
    elements.push(...createLineAt((index * step - origin) * scale, index * step));
  }
  return elements;
}

const formatDegrees = (degrees, positive, negative) => `${Number(Math.abs(degrees).toFixed(4))}°${degrees < 0 ? negative : positive}`;

/** Returns the value of `field` in the station's latest reading, and a text that has it or says why there is none. */
function describeStation({ station, name }, field) {
  const row = readings.get(station);
  // "0" is the character after "/".
  const overlapsStation = ({ start, end }) => compareKeys(start, `${station}0`) < 0 && (end === null || compareKeys(end, `${station}/`) > 0);
  const isUnreadable = !row && load.missing.some(overlapsStation);
  const [value, time] = [Number.isFinite(row?.[field]) ? row[field] : null, Date.parse(row?.time)];
  const valueText = row ? `${value === null ? `no ${field || "number"}` : formatValue(value, field)} at ${formatTime(time)}`
    : isUnreadable ? "could not be read" : load.hasValues ? "no readings" : "value not loaded";
  const isCurrent = value !== null && Date.now() - time < MAX_CURRENT_AGE_MS;
  return { station, value, isCurrent, isUnreadable, text: `${station}${name ? ` (${name})` : ""}: ${valueText}` };
}

function renderMap() {
  const svg = getElement("map");
  getElement("map-figure").hidden = stations.length === 0;
  if (stations.length === 0) return renderMarks([], []);
  const [width, height, field, west] = [svg.clientWidth, svg.clientHeight, fieldSelect.value, findWesternLongitude()];
  const unwrap = (longitude) => (longitude < west ? longitude + 360 : longitude);
  const [, east] = findBounds(stations.map(({ longitude }) => unwrap(longitude)));
  const [south, north] = findBounds(stations.map(({ latitude }) => latitude));
  const aspect = Math.max(Math.cos(((south + north) * Math.PI) / 360), 0.2);
  const scaleY = Math.min((height - 2 * MARGIN) / Math.max(north - south, 0.1), (width - 2 * MARGIN) / Math.max((east - west) * aspect, 0.1));
  const scaleX = scaleY * aspect;
  const [left, top] = [(west + east - width / scaleX) / 2, (south + north + height / scaleY) / 2];
  const grid = [
    ...createGrid(left, scaleX, width, (x, degrees) =>
      [createLine(x, 0, x, height - 16), createLabel(x, height - 3, formatDegrees(degrees - 360 * Math.round(degrees / 360), "E", "W"))]),
    ...createGrid(top, -scaleY, height - 16, (y, degrees) =>
      (Math.abs(degrees) > 90 ? [] : [createLine(0, y, width, y), createLabel(0, y - 3, formatDegrees(degrees, "N", "S"), "start")])),
  ];
  const points = stations.map((entry) =>
    ({ x: (unwrap(entry.longitude) - left) * scaleX, y: (top - entry.latitude) * scaleY, ...describeStation(entry, field) }));
  const [low, high] = findBounds(points.map(({ value }) => value).filter(Number.isFinite));
  setText("map-scale", low <= high ? `${formatValue(low, field)} (blue) to ${formatValue(high, field)} (red)` : "");
  renderMarks(grid, points, (value) => `hsl(${220 - (220 * (value - low)) / (high - low || 1)} 70% 50%)`);
}

/** Redraws the map if its width has changed. */
export function resizeMap() {
  const width = getElement("map-card").clientWidth;
  if (width !== renderedWidth) renderMap();
  renderedWidth = width;
}

/** Loads the map once the peer is ready, and keeps it current. */
export function refreshMap({ status }) {
  if (load) setText("map-reload", describeReload(load, RELOAD_INTERVAL_MS));
  if (!isLoading && (load ? isReloadDue(load, RELOAD_INTERVAL_MS) : status.ready)) loadMap(load?.hasValues && load.isLarge);
}

getElement("map-form").addEventListener("submit", (event) => {
  event.preventDefault();
  loadMap(true);
});
fieldSelect.addEventListener("change", () => {
  localStorage.setItem("map-field", fieldSelect.value);
  renderMap();
});
