// Plots one field of a station's readings. The curve never crosses a gap.

import {
  createLabel, createLine, createSvg, createTooltip, formatDuration, getElement, roundUpStep, setText,
} from "./dom.js";
import { findFirst } from "./ring.js";

const [LEFT, TOP, AXIS_HEIGHT] = [48, 10, 22];
const [MINUTE_MS, HOUR_MS, DAY_MS] = [60_000, 3_600_000, 86_400_000];
const TICK_STEPS_MS = [
  5 * MINUTE_MS, 15 * MINUTE_MS, HOUR_MS, 3 * HOUR_MS, 6 * HOUR_MS, 12 * HOUR_MS,
  ...[1, 2, 7, 14, 30, 90].map((dayCount) => dayCount * DAY_MS),
];
const UNIT_SYMBOLS = new Map([["degF", "°F"], ["degC", "°C"], ["deg", "°"]]);
const GAP_LABELS = { silent: "No readings", absent: "No values", unreadable: "Could not be read", unloaded: "Not loaded" };

const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

function createTimeAxis({ start, end }, computeX, width, y) {
  const step = TICK_STEPS_MS.find((step) => (end - start) / step <= width / 80) ?? TICK_STEPS_MS.at(-1);
  const labels = [createLabel(0, y, "UTC", "start")];
  for (let time = Math.ceil(start / step) * step; computeX(time) < width - 20; time += step) {
    const text = time % DAY_MS === 0
      ? new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short", timeZone: "UTC" })
      : new Date(time).toISOString().slice(11, 16);
    labels.push(createLabel(computeX(time), y, text));
  }
  return labels;
}

function createGapMarks(gaps, computeX, bottom) {
  return gaps.flatMap(({ kind, start, end, reason }) => {
    const [x, width] = [computeX(start), Math.max(computeX(end) - computeX(start), ["silent", "absent"].includes(kind) ? 1 : 4)];
    const text = `${GAP_LABELS[kind]} from ${formatTime(start)} to ${formatTime(end)}`;
    const attributes = { class: `gap ${kind}`, x, y: TOP, width, height: bottom - TOP, "data-start": start, "data-end": end };
    const mark = createSvg("rect", attributes, createTooltip(reason ? `${text}: ${reason}` : text));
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
  const step = roundUpStep(Math.max(maximum / 4 - minimum / 4, Math.abs(maximum) / 1e4) || 1);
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

export function renderPlot(scan, field) {
  const svg = getElement("plot");
  const [width, bottom] = [svg.clientWidth, svg.clientHeight - AXIS_HEIGHT];
  const computeX = (time) => LEFT + ((width - LEFT) * (time - scan.start)) / (scan.end - scan.start);
  svg.replaceChildren(...createTimeAxis(scan, computeX, width, bottom + 17));
  for (const mark of createGapMarks(scan.gaps, computeX, bottom)) svg.append(mark);
  const runs = splitRuns(scan, field);
  const points = runs.flat();
  svg.onpointermove = svg.onpointerleave = null;
  setText("plot-value", "");
  if (points.length === 0) return;

  const { computeY, elements } = createValueAxis(points, width, bottom);
  const formatPoint = ({ time, value }) => `${computeX(time).toFixed(1)},${computeY(value).toFixed(1)}`;
  const d = runs.map((run) => `M${reducePoints(run, computeX).map(formatPoint).join("L")}`).join("");
  const cursor = createSvg("circle", { class: "mark own", r: 4 });
  svg.prepend(...elements);
  svg.append(createSvg("path", { class: "stroke curve own", d }), cursor);

  const unit = /\[([^[\]]*)\]$/.exec(field)?.[1] ?? "";
  const selectPoint = ({ time, value }) => {
    cursor.setAttribute("transform", `translate(${formatPoint({ time, value })})`);
    setText("plot-value", `${value} ${UNIT_SYMBOLS.get(unit) ?? unit} at ${formatTime(time)}`);
  };
  selectPoint(points.at(-1));
  svg.onpointerleave = () => selectPoint(points.at(-1));
  svg.onpointermove = (event) => {
    const x = event.clientX - svg.getBoundingClientRect().left;
    selectPoint(points[findFirst(0, points.length - 1, (index) => computeX(points[index].time) >= x)]);
  };
}
