// Plots one field of a station's readings. The curve never crosses a gap.

import {
  createHtml, createLabel, createLine, createSvg, createTooltip, formatDuration, getElement, roundUpStep, setText,
} from "./dom.js";
import { findFirst } from "./ring.js";

const [LEFT, TOP, AXIS_HEIGHT] = [48, 10, 22];
const [MINUTE_MS, HOUR_MS, DAY_MS] = [60_000, 3_600_000, 86_400_000];
const YEAR_MS = 365 * DAY_MS;
const MAX_LISTED_GAP_COUNT = 200;
/** Near the smallest float, a power of ten rounds to 0. */
const MIN_VALUE_STEP = 1e-300;
const TICK_STEPS_MS = [
  5 * MINUTE_MS, 15 * MINUTE_MS, HOUR_MS, 3 * HOUR_MS, 6 * HOUR_MS, 12 * HOUR_MS,
  ...[1, 2, 7, 14, 30, 90, 180].map((dayCount) => dayCount * DAY_MS),
];
const UNIT_SYMBOLS = new Map([["degF", "°F"], ["degC", "°C"], ["deg", "°"]]);
const GAP_LABELS = { silent: "No readings", absent: "No values", unreadable: "Could not be read", unloaded: "Not loaded" };

export const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

export function formatValue(value, label) {
  const unit = /\[([^[\]]*)\]$/.exec(label)?.[1] ?? "";
  return `${value} ${UNIT_SYMBOLS.get(unit) ?? unit}`;
}

function describeGap({ kind, start, end, reason }) {
  return `${GAP_LABELS[kind]} from ${formatTime(start)} to ${formatTime(end)}${reason ? `: ${reason}` : ""}`;
}

function createTimeAxis({ start, end }, computeX, width, y) {
  const step = TICK_STEPS_MS.find((step) => (end - start) / step <= width / 80) ?? roundUpStep((end - start) / (width / 80) / YEAR_MS) * YEAR_MS;
  const hasYears = new Date(start).getUTCFullYear() < new Date().getUTCFullYear() || end - start > YEAR_MS;
  const dateFormat = { day: "numeric", month: "short", year: hasYears ? "numeric" : undefined, timeZone: "UTC" };
  const labels = [createLabel(0, y, "UTC", "start")];
  for (let time = Math.ceil(start / step) * step; computeX(time) < width - 20; time += step) {
    const text = time % DAY_MS === 0
      ? new Date(time).toLocaleDateString("en-GB", dateFormat)
      : new Date(time).toISOString().slice(11, 16);
    labels.push(createLabel(computeX(time), y, text));
  }
  return labels;
}

function createGapMarks(gaps, computeX, bottom) {
  return gaps.flatMap(({ kind, start, end, reason }) => {
    const [x, width] = [computeX(start), Math.max(computeX(end) - computeX(start), ["silent", "absent"].includes(kind) ? 1 : 4)];
    const attributes = { class: `gap ${kind}`, x, y: TOP, width, height: bottom - TOP, "data-start": start, "data-end": end };
    const mark = createSvg("rect", attributes, createTooltip(describeGap({ kind, start, end, reason })));
    const label = width > 150 ? `${GAP_LABELS[kind]}, ${formatDuration(end - start)}` : width > 36 ? formatDuration(end - start) : "";
    return label ? [mark, createLabel(x + width / 2, TOP + 16, label, "middle", "value")] : [mark];
  });
}

/** Returns the runs of points that no gap and no absent value interrupts. */
function splitRuns({ readings, gaps }, field) {
  const sortedGaps = gaps.toSorted((a, b) => a.start - b.start);
  const runs = [[]];
  let [gapIndex, gapEnd, previousTime] = [0, -Infinity, -Infinity];
  for (const { time, fields } of readings) {
    const value = fields?.[field];
    for (; sortedGaps[gapIndex]?.start < time; gapIndex++) gapEnd = Math.max(gapEnd, sortedGaps[gapIndex].end);
    const isInterrupted = !Number.isFinite(value) || gapEnd > previousTime;
    previousTime = time;
    if (isInterrupted && runs.at(-1).length > 0) runs.push([]);
    if (Number.isFinite(value)) runs.at(-1).push({ time, value });
  }
  return runs.filter((run) => run.length > 0);
}

/** Keeps the lowest and the highest point of each pixel column, so that spikes stay visible. */
function reducePoints(run, computeX) {
  const columns = Map.groupBy(run, (point) => Math.round(computeX(point.time)));
  return [...columns.values()].flatMap((points) => {
    const lowest = points.reduce((best, point) => (point.value < best.value ? point : best));
    const highest = points.reduce((best, point) => (point.value > best.value ? point : best));
    return lowest.time < highest.time ? [lowest, highest] : [highest, lowest];
  });
}

function createValueAxis(points, width, bottom) {
  const minimum = points.reduce((value, point) => Math.min(value, point.value), Infinity);
  const maximum = points.reduce((value, point) => Math.max(value, point.value), -Infinity);
  const span = Math.max(maximum / 4 - minimum / 4, Math.abs(maximum) / 1e4);
  const step = roundUpStep(span > MIN_VALUE_STEP ? span : 1);
  const [low, high] = [Math.ceil(minimum / step - 1.01), Math.floor(maximum / step + 1.01)];
  const computeY = (value) => bottom - ((bottom - TOP) * (value / step - low)) / (high - low);
  const elements = [];
  for (let index = low; index <= high; index++) {
    const y = computeY(index * step);
    const text = String(Number((index * step).toPrecision(6)));
    elements.push(createLine(LEFT, y, width, y), createLabel(LEFT - 8, y + 4, text, "end"));
  }
  return { computeY, elements };
}

function renderGapList(gaps) {
  const texts = gaps.toSorted((a, b) => b.start - a.start).slice(0, MAX_LISTED_GAP_COUNT).map(describeGap);
  if (gaps.length > texts.length) texts.push(`${gaps.length - texts.length} earlier gaps are not listed.`);
  getElement("gap-list").replaceChildren(...texts.map((text) => createHtml("li", {}, text)));
  getElement("gaps").hidden = gaps.length === 0;
}

export function clearPlot() {
  const svg = getElement("plot");
  svg.replaceChildren();
  svg.onpointermove = svg.onpointerdown = svg.onpointerleave = svg.onkeydown = null;
  setText("plot-value", "");
  renderGapList([]);
}

export function renderPlot(scan, field) {
  clearPlot();
  const svg = getElement("plot");
  const [width, bottom] = [svg.clientWidth, svg.clientHeight - AXIS_HEIGHT];
  const computeX = (time) => LEFT + ((width - LEFT) * (time - scan.start)) / (scan.end - scan.start);
  svg.replaceChildren(...createTimeAxis(scan, computeX, width, bottom + 17));
  for (const mark of createGapMarks(scan.gaps, computeX, bottom)) svg.append(mark);
  const runs = splitRuns(scan, field);
  const points = runs.flat();
  renderGapList(scan.gaps);
  if (points.length === 0) return;

  const { computeY, elements } = createValueAxis(points, width, bottom);
  const formatPoint = ({ time, value }) => `${computeX(time).toFixed(1)},${computeY(value).toFixed(1)}`;
  const d = runs.map((run) => `M${reducePoints(run, computeX).map(formatPoint).join("L")}`).join("");
  const cursor = createSvg("circle", { class: "mark own", r: 4 });
  svg.prepend(...elements);
  const dots = runs.filter((run) => computeX(run.at(-1).time) - computeX(run[0].time) < 1).map(([point]) => `M${formatPoint(point)}h0`);
  svg.append(createSvg("path", { class: "stroke curve own", d }), createSvg("path", { class: "stroke dots own", d: dots.join("") }), cursor);

  let selectedIndex;
  const selectPoint = (index) => {
    selectedIndex = Math.min(Math.max(index, 0), points.length - 1);
    const { time, value } = points[selectedIndex];
    cursor.setAttribute("transform", `translate(${formatPoint({ time, value })})`);
    setText("plot-value", `${formatValue(value, field)} at ${formatTime(time)}`);
  };
  selectPoint(Infinity);
  svg.onpointerleave = (event) => void (event.pointerType === "mouse" && selectPoint(Infinity));
  svg.onpointermove = svg.onpointerdown = (event) => {
    const x = event.clientX - svg.getBoundingClientRect().left;
    selectPoint(findFirst(0, points.length - 1, (index) => computeX(points[index].time) >= x));
  };
  svg.onkeydown = (event) => {
    const pageStep = Math.ceil(points.length / 20);
    const step = { ArrowLeft: -1, ArrowRight: 1, PageUp: -pageStep, PageDown: pageStep, Home: -Infinity, End: Infinity }[event.key];
    if (step === undefined) return;
    event.preventDefault();
    selectPoint(selectedIndex + step);
  };
}
