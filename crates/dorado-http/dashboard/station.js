// The controls of the readings card, and the scans that they start.

import { createHtml, formatClock, formatDuration, formatQuantity, getElement, setText } from "./dom.js";
import { clearPlot, renderPlot } from "./plot.js";
import { addFieldGaps, describeClosedLoss, scanReadings } from "./readings.js";
import { describeReload, getAvailability, isReloadDue } from "./reload.js";
import { suggestStations } from "./suggestions.js";

const RESCAN_INTERVAL_MS = 60_000;
/** A larger scan is repeated only on request, or if it was incomplete and the peer has recovered. */
const MAX_RESCAN_BYTES = 2_000_000;
const DAY_MS = 86_400_000;
const SUGGESTION_DELAY_MS = 250;
/** Each typed digit of a year gives a valid date. */
const DATE_DELAY_MS = 600;

const [stationInput, fieldSelect, periodSelect] = ["station", "field", "period"].map(getElement);
const dateInputs = ["first-date", "last-date"].map(getElement);
const hasDates = () => periodSelect.value === "dates";
let scan = null;
/** Aborts the scan in progress. */
let controller = null;
let renderedWidth = 0;
let hasChosenStation = false;
let suggestionTimer;
let dateTimer;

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

function renderScan() {
  const fieldScan = addFieldGaps(scan, fieldSelect.value);
  renderResult(fieldScan, fieldSelect.value);
  renderPlot(fieldScan, fieldSelect.value);
  setText("scan-reload", describeReload(scan, RESCAN_INTERVAL_MS));
}

function describeGaps(gaps, subject) {
  const total = formatDuration(gaps.reduce((sum, gap) => sum + gap.end - gap.start, 0));
  return `${formatQuantity(gaps.length, "period")} without ${subject}, ${total} in all.`;
}

function renderResult(scan, field) {
  const expiry = scan.expiredBefore ? ` Readings before ${scan.expiredBefore} have expired.` : "";
  if (scan.isUnknownStation) {
    const hint = scan.station === scan.station.trim() ? "" : " The name starts or ends with a space.";
    return setResult(`No such station: a scan of ${scan.station} at ${formatClock(scan.scanTime)} found no reading of any time, and it is not registered.${expiry}${hint}`, "warning");
  }
  const selectGaps = (kind) => scan.gaps.filter((gap) => gap.kind === kind);
  const [unreadable, silent, absent, unloaded] = ["unreadable", "silent", "absent", "unloaded"].map(selectGaps);
  const count = formatQuantity(scan.readings.length, "reading");
  // A period that starts after `closedAt` can lack only readings that were stored with a future time.
  const recentLoss = scan.closedLosses.find((loss) => loss.start <= Date.parse(loss.closedAt));
  const namedLoss = recentLoss ?? scan.closedLosses[0];
  const verdict = unreadable.length > 0 ? "Incomplete scan" : unloaded.length > 0 ? "Partial scan"
    : recentLoss ? "Possibly incomplete scan" : "Complete scan";
  const sentences = [`${verdict} of ${scan.station} at ${formatClock(scan.scanTime)}: ${count}.`];
  if (unreadable.length > 0) {
    sentences.push(`${formatQuantity(unreadable.length, "interval")} could not be read (${unreadable[0].reason}).`);
  }
  if (namedLoss) sentences.push(describeClosedLoss(namedLoss));
  if (unloaded.length > 0) sentences.push("Only the newest were loaded. Use “dorado scan” for all.");
  if (silent.length > 0) sentences.push(describeGaps(silent, "readings"));
  if (scan.absentCount > 0) sentences.push(`${field} has no value in ${formatQuantity(scan.absentCount, "reading")}.`);
  if (absent.length > 0) sentences.push(describeGaps(absent, field));
  if (scan.foreignCount > 0) {
    sentences.push(`Not plotted: ${formatQuantity(scan.foreignCount, "value")} in another format.`);
  }
  setResult(sentences.join(" ") + expiry, unreadable.length > 0 ? "critical" : recentLoss ? "warning" : "unknown");
  getElement("unloaded-legend").hidden = unloaded.length === 0;
}

function setResult(text, level) {
  setText("scan-result", text);
  getElement("scan-result").dataset.level = level;
}

/** Returns the start and the end. The last date is included, up to `now`. */
function findPeriod(now) {
  const [first, last] = dateInputs.map((input) => input.valueAsNumber);
  return hasDates() ? [first, first < now ? Math.min(last + DAY_MS, now) : last + DAY_MS] : [now - periodSelect.value * 3_600_000, now];
}

async function loadStation(station) {
  controller?.abort();
  const { signal } = (controller = new AbortController());
  const [scanTime, availability] = [Date.now(), getAvailability()];
  const result = await scanReadings(station, ...findPeriod(scanTime), signal);
  if (signal.aborted) return;
  const [isComplete, isLarge] = [result.gaps.every((gap) => gap.kind !== "unreadable"), result.valueBytes > MAX_RESCAN_BYTES];
  [scan, controller] = [{ ...result, scanTime, availability, endTime: Date.now(), isComplete, isLarge }, null];
  renderFields();
  renderScan();
}

/** Removes the plot, which no longer matches the form. */
function clearScan(text) {
  hasChosenStation = true;
  clearTimeout(dateTimer);
  controller?.abort();
  scan = controller = null;
  clearPlot();
  getElement("unloaded-legend").hidden = true;
  setText("scan-reload", "");
  setResult(text, "unknown");
}

function submitForm() {
  const station = stationInput.value;
  clearScan(`Scanning ${station}…`);
  getElement("dates").hidden = !hasDates();
  for (const input of [periodSelect, ...dateInputs]) localStorage.setItem(input.id, input.value);
  if (station === "" || station.includes("/")) {
    return setResult("Enter a station. Its name cannot contain “/”.", "warning");
  }
  const [start, end] = findPeriod(Date.now());
  if (hasDates() && !(start < end && dateInputs.every((input) => input.validity.valid))) {
    return setResult("Enter a first and a last date, in that order.", "warning");
  }
  localStorage.setItem("station", station);
  loadStation(station);
}

export function selectStation(station) {
  stationInput.value = station;
  submitForm();
  getElement("station-card").scrollIntoView({ block: "nearest" });
}

/** Redraws the plot if its width has changed. */
export function renderStation() {
  const width = getElement("plot").clientWidth;
  if (scan && width !== renderedWidth) renderScan();
  renderedWidth = width;
}

/** Shows the last used station, or else one that this peer is near, and keeps its scan current. */
export function refreshStation({ status }) {
  if (scan) setText("scan-reload", describeReload(scan, RESCAN_INTERVAL_MS));
  const station = localStorage.getItem("station") ?? /^([^/]+)\//.exec(status.position)?.[1];
  const isInputUnused = stationInput.value === "" && document.activeElement !== stationInput;
  if (!hasChosenStation && station && isInputUnused) {
    stationInput.value = station;
    submitForm();
  } else if (scan && !controller && isReloadDue(scan, RESCAN_INTERVAL_MS)) {
    loadStation(scan.station);
  }
}

getElement("station-form").addEventListener("submit", (event) => {
  event.preventDefault();
  submitForm();
});
stationInput.addEventListener("focus", suggestStations);
stationInput.addEventListener("input", () => {
  clearScan("Press “Scan” to plot the station.");
  clearTimeout(suggestionTimer);
  suggestionTimer = setTimeout(suggestStations, SUGGESTION_DELAY_MS);
});
periodSelect.addEventListener("change", submitForm);
for (const input of dateInputs) {
  input.addEventListener("input", () => {
    clearScan("Press “Scan” to plot the period.");
    dateTimer = setTimeout(submitForm, DATE_DELAY_MS);
  });
}
fieldSelect.addEventListener("change", () => {
  localStorage.setItem("field", fieldSelect.value);
  if (scan) renderScan();
});
for (const input of [periodSelect, ...dateInputs]) input.value = localStorage.getItem(input.id) ?? input.value;
getElement("dates").hidden = !hasDates();
