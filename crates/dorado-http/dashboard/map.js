// Plots the registered stations by their coordinates, with their latest values.

import { fetchJson } from "./api.js";
import { createHtml, createLabel, createLine, createSvg, createTooltip, formatQuantity, getElement, roundUpStep, setText } from "./dom.js";
import { formatTime, formatValue } from "./plot.js";
import { selectStation } from "./station.js";

const WORLD = "-180,-90,180,90";
const TIMEOUT_MS = 120_000;
const PAGE_STATION_COUNT = 10_000;
/** The values of more stations cost the peer too much to be loaded unasked. */
const MAX_AUTOMATIC_COUNT = 500;
const MAX_LABEL_COUNT = 60;
/** An older value is drawn hollow. */
const MAX_CURRENT_AGE_MS = 3 * 3_600_000;
const MARGIN = 36;

const fieldSelect = getElement("map-field");
let stations = [];
let readings = new Map();
let [hasStarted, renderedWidth] = [false, 0];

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
  const button = getElement("map-update");
  button.disabled = true;
  try {
    const [found, answers] = await fetchStations();
    const hasValues = found.length > 0 && (isRequested || found.length <= MAX_AUTOMATIC_COUNT);
    const answer = hasValues ? await fetchJson("readings", { bbox: WORLD, latest: true, units: "metric" }, TIMEOUT_MS) : null;
    if (answer) answers.push(answer);
    [stations, readings] = [found, new Map(answer?.readings.map((row) => [row.station, row]))];
    const count = `${formatQuantity(found.length, "station")} with coordinates at ${formatTime(Date.now())}.`;
    const gap = answers.flatMap((part) => part.missing)[0];
    if (gap) setResult(`Incomplete: stations or values may be missing (${gap.reason}). ${count}`, "critical");
    else if (answers.some((part) => part.closed_losses?.length)) setResult(`${count} A closed loss may have removed some.`, "warning");
    else if (found.length === 0) setResult("No station has coordinates. Set them with “dorado station set”.", "unknown");
    else setResult(hasValues ? count : `${count} “Update” loads their values.`, "unknown");
  } catch (error) {
    [stations, readings] = [[], new Map()];
    setResult(`The stations could not be loaded: ${error.message}.`, "critical");
  }
  button.disabled = false;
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

function renderMap() {
  const svg = getElement("map");
  svg.replaceChildren();
  svg.toggleAttribute("hidden", stations.length === 0);
  setText("map-scale", "");
  if (stations.length === 0) return;
  const [width, height, field, west] = [svg.clientWidth, svg.clientHeight, fieldSelect.value, findWesternLongitude()];
  const unwrap = (longitude) => (longitude < west ? longitude + 360 : longitude);
  const [, east] = findBounds(stations.map(({ longitude }) => unwrap(longitude)));
  const [south, north] = findBounds(stations.map(({ latitude }) => latitude));
  const aspect = Math.max(Math.cos(((south + north) * Math.PI) / 360), 0.2);
  const scaleY = Math.min((height - 2 * MARGIN) / Math.max(north - south, 0.1), (width - 2 * MARGIN) / Math.max((east - west) * aspect, 0.1));
  const scaleX = scaleY * aspect;
  const [left, top] = [(west + east - width / scaleX) / 2, (south + north + height / scaleY) / 2];
  svg.append(
    ...createGrid(left, scaleX, width, (x, degrees) =>
      [createLine(x, 0, x, height - 16), createLabel(x, height - 3, formatDegrees(degrees - 360 * Math.round(degrees / 360), "E", "W"))]),
    ...createGrid(top, -scaleY, height - 16, (y, degrees) =>
      (Math.abs(degrees) > 90 ? [] : [createLine(0, y, width, y), createLabel(0, y - 3, formatDegrees(degrees, "N", "S"), "start")])),
  );
  const [low, high] = findBounds([...readings.values()].map((row) => row[field]).filter(Number.isFinite));
  if (low <= high) setText("map-scale", `${formatValue(low, field)} (blue) to ${formatValue(high, field)} (red)`);
  for (const { station, name, latitude, longitude } of stations) {
    const [x, y, row] = [(unwrap(longitude) - left) * scaleX, (top - latitude) * scaleY, readings.get(station)];
    const value = Number.isFinite(row?.[field]) ? row[field] : null;
    const isCurrent = value !== null && Date.now() - Date.parse(row.time) < MAX_CURRENT_AGE_MS;
    const color = value === null ? "gray" : `hsl(${220 - (220 * (value - low)) / (high - low || 1)} 70% 50%)`;
    const valueText = value === null ? "no value shown" : `${formatValue(value, field)} at ${formatTime(Date.parse(row.time))}`;
    const text = `${station}${name ? ` (${name})` : ""}: ${valueText}`;
    const paint = { fill: isCurrent ? color : "transparent", stroke: color, "stroke-width": 1.5 };
    const radius = stations.length > MAX_AUTOMATIC_COUNT ? 2.5 : 6;
    const mark = createSvg("circle", { cx: x, cy: y, r: radius, ...paint, tabindex: 0, role: "button", "aria-label": text }, createTooltip(text));
    mark.onfocus = mark.onpointerenter = () => setText("map-value", text);
    mark.onclick = () => selectStation(station);
    mark.onkeydown = (event) => void (event.key === "Enter" && selectStation(station));
    svg.append(mark);
    if (isCurrent && stations.length <= MAX_LABEL_COUNT) svg.append(createLabel(x, y - 10, String(Number(value.toFixed(1))), "middle", "value"));
  }
}

/** Loads the map once the peer is ready, and redraws it if its width has changed. */
export function refreshMap({ status }) {
  const width = getElement("map-card").clientWidth;
  if (!hasStarted && status.ready) {
    hasStarted = true;
    loadMap(false);
  } else if (width !== renderedWidth) {
    renderMap();
  }
  renderedWidth = width;
}

getElement("map-form").addEventListener("submit", (event) => {
  event.preventDefault();
  loadMap(true);
});
fieldSelect.addEventListener("change", () => {
  localStorage.setItem("map-field", fieldSelect.value);
  renderMap();
});
