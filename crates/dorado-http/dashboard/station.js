// The controls of the readings card, and the scans that they start.

import { createHtml, formatClock, formatDuration, formatQuantity, getElement, setText } from "./dom.js";
import { clearPlot, renderPlot } from "./plot.js";
import { scanReadings } from "./readings.js";
import "./station_list.js";

const RESCAN_INTERVAL_MS = 60_000;
/** A larger scan is repeated only on request. */
const MAX_RESCAN_BYTES = 2_000_000;
/** A scan that could not read something is repeated sooner. */
const RETRY_INTERVAL_MS = 10_000;

const [stationInput, fieldSelect, periodSelect] = ["station", "field", "period"].map(getElement);
let scan = null;
/** Aborts the scan in progress. */
let controller = null;
let renderedWidth = 0;
let hasChosenStation = false;

function renderFields() {
  const labels = new Set();
  for (const { fields } of scan.readings) {
    for (const label in fields) if (Number.isFinite(fields[label])) labels.add(label);
  }
  const sorted = [...labels].sort();
  const preferred = [localStorage.getItem("field"), sorted.find((label) => /^(out)?temp/i.test(label)), sorted[0]];
  fieldSelect.replaceChildren(...sorted.map((label) => createHtml("option", { value: label }, label)));
  fieldSelect.value = preferred.find((label) => labels.has(label)) ?? "";
  fieldSelect.hidden = labels.size === 0;
}

function renderResult() {
  if (scan.lastKey === null) {
    return setResult(`No such station: “${scan.station}”. Choose one from the list.`, "warning");
  }
  const selectGaps = (kind) => scan.gaps.filter((gap) => gap.kind === kind);
  const [unreadable, silent, unloaded] = ["unreadable", "silent", "unloaded"].map(selectGaps);
  const count = formatQuantity(scan.readings.length, "reading");
  const verdict = unreadable.length > 0 ? "Incomplete scan" : unloaded.length > 0 ? "Partial scan" : "Complete scan";
  const sentences = [`${verdict} of ${scan.station} at ${formatClock(scan.end)}: ${count}.`];
  if (unreadable.length > 0) {
    sentences.push(`${formatQuantity(unreadable.length, "interval")} could not be read (${unreadable[0].reason}).`);
    sentences.push("The page keeps trying. If this lasts, tell the operator.");
  }
  if (scan.lastKey) sentences.push(`The station’s last key is ${scan.lastKey}. Choose another period.`);
  if (unloaded.length > 0) sentences.push("Only the newest were loaded. Use “dorado scan” for all.");
  if (silent.length > 0) {
    const total = formatDuration(silent.reduce((sum, gap) => sum + gap.end - gap.start, 0));
    sentences.push(`${formatQuantity(silent.length, "period")} without readings, ${total} in all.`);
  }
  if (scan.foreignCount > 0) {
    sentences.push(`Not plotted: ${formatQuantity(scan.foreignCount, "value")} in another format.`);
  }
  setResult(sentences.join(" "), unreadable.length > 0 ? "critical" : "unknown");
  getElement("unloaded-legend").hidden = unloaded.length === 0;
}

function setResult(text, level) {
  setText("scan-result", text);
  getElement("scan-result").dataset.level = level;
}

async function loadStation(station) {
  controller?.abort();
  const { signal } = (controller = new AbortController());
  const end = Date.now();
  const result = await scanReadings(station, end - periodSelect.value * 3_600_000, end, signal);
  if (signal.aborted) return;
  [scan, controller] = [result, null];
  renderFields();
  renderResult();
  renderPlot(scan, fieldSelect.value);
}

function submitForm() {
  const station = stationInput.value;
  hasChosenStation = true;
  controller?.abort();
  scan = controller = null;
  clearPlot();
  if (station === "" || station.includes("/")) {
    return setResult("Enter a station. Its name cannot contain “/”.", "warning");
  }
  localStorage.setItem("station", station);
  setResult(`Scanning ${station}…`, "unknown");
  loadStation(station);
}

/** Redraws the plot if its width has changed. */
export function renderStation() {
  const width = getElement("plot").clientWidth;
  if (scan && width !== renderedWidth) renderPlot(scan, fieldSelect.value);
  renderedWidth = width;
}

/** A scan takes the link before repair does, so a complete one is not repeated while a range is degraded. */
function isRescanDue(status) {
  if (!scan || controller) return false;
  const age = Date.now() - scan.end;
  const isSmall = scan.valueBytes <= MAX_RESCAN_BYTES;
  if (scan.gaps.some((gap) => gap.kind === "unreadable")) return age > (isSmall ? RETRY_INTERVAL_MS : RESCAN_INTERVAL_MS);
  return status.degraded_range_count === 0 && isSmall && age > RESCAN_INTERVAL_MS;
}

/** Shows the last used station, or else one that this peer is near, and keeps its scan current. */
export function refreshStation({ status }) {
  const station = localStorage.getItem("station") ?? /^([^/]+)\//.exec(status.position)?.[1];
  if (!hasChosenStation && station && stationInput.value === "") {
    stationInput.value = station;
    submitForm();
  } else if (isRescanDue(status)) {
    loadStation(scan.station);
  }
}

getElement("station-form").addEventListener("submit", (event) => {
  event.preventDefault();
  submitForm();
});
stationInput.addEventListener("input", () => (hasChosenStation = true));
const savedPeriod = localStorage.getItem("period");
if ([...periodSelect.options].some((option) => option.value === savedPeriod)) periodSelect.value = savedPeriod;
periodSelect.addEventListener("change", () => {
  localStorage.setItem("period", periodSelect.value);
  submitForm();
});
fieldSelect.addEventListener("change", () => {
  localStorage.setItem("field", fieldSelect.value);
  if (scan) renderPlot(scan, fieldSelect.value);
});
