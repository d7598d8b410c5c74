// Draws the stations' marks on the map, and selects a station by its mark. Stations that would cover
// each other share one mark, which lists them.

import { createHtml, createLabel, createSvg, createTooltip, formatQuantity, getElement, setText } from "./dom.js";
import { selectStation } from "./station.js";

const [STATION_RADIUS, GROUP_RADIUS] = [6, 9];
const MIN_MARK_DISTANCE = 2 * GROUP_RADIUS + 2;
/** A finger selects the nearest mark within this many pixels. */
const MAX_POINTER_DISTANCE = 24;
const MAX_LABEL_COUNT = 60;
const [LABEL_OFFSET, LABEL_WIDTH, LABEL_HEIGHT] = [14, 32, 12];
const MAX_LISTED_COUNT = 1000;

const svg = getElement("map");
let marks = [];
/** The first station of the mark whose stations are listed. */
let listedStation = null;

const measureDistance = (first, second) => Math.hypot(first.x - second.x, first.y - second.y);

/** Returns marks that are `MIN_MARK_DISTANCE` apart, each at the first of its `points`. */
function groupPoints(points) {
  const cells = new Map();
  for (const point of points) {
    const [column, row] = [point.x, point.y].map((offset) => Math.floor(offset / MIN_MARK_DISTANCE));
    const neighbours = [-1, 0, 1].flatMap((dx) => [-1, 0, 1].flatMap((dy) => cells.get(`${column + dx},${row + dy}`) ?? []));
    const mark = neighbours.find((mark) => measureDistance(mark, point) < MIN_MARK_DISTANCE);
    if (mark) mark.points.push(point);
    else cells.set(`${column},${row}`, [...(cells.get(`${column},${row}`) ?? []), { x: point.x, y: point.y, points: [point] }]);
  }
  return [...cells.values()].flat();
}

function describeMark({ points }) {
  if (points.length === 1) return points[0].text;
  const unreadableCount = points.filter((point) => point.isUnreadable).length;
  const suffix = unreadableCount > 0 ? `, of which ${unreadableCount} could not be read` : "";
  return `${points[0].station} and ${formatQuantity(points.length - 1, "other station")}${suffix}`;
}

function renderList() {
  const points = marks.find((mark) => mark.points[0].station === listedStation)?.points ?? [];
  const items = points.slice(0, MAX_LISTED_COUNT).map(({ station, text, isUnreadable }) => {
    const button = createHtml("button", { "data-station": station, class: isUnreadable ? "unreadable" : "" }, text);
    button.onclick = () => selectStation(station);
    return button;
  });
  if (points.length > items.length) items.push(`${formatQuantity(points.length - items.length, "more station")} here: enter the name above.`);
  getElement("map-list").replaceChildren(...items.map((item) => createHtml("li", {}, item)));
}

function selectMark(mark) {
  const { station } = mark.points[0];
  listedStation = mark.points.length > 1 ? station : null;
  setText("map-value", describeMark(mark));
  renderList();
  if (listedStation === null) selectStation(station);
  else getElement("map-list").scrollIntoView({ block: "nearest" });
}

function findMark({ clientX, clientY }) {
  const { left, top } = svg.getBoundingClientRect();
  const pointer = { x: clientX - left, y: clientY - top };
  const nearMarks = marks.filter((mark) => measureDistance(mark, pointer) <= MAX_POINTER_DISTANCE);
  return nearMarks.sort((a, b) => measureDistance(a, pointer) - measureDistance(b, pointer))[0];
}

/** A shared mark has the colour of the mean of its current values, or else of its older ones. */
function createMark(mark, computeColor) {
  const { x, y, points } = mark;
  const currentPoints = points.filter((point) => point.isCurrent);
  const values = (currentPoints.length > 0 ? currentPoints : points).map((point) => point.value).filter(Number.isFinite);
  const color = values.length === 0 ? "gray" : computeColor(values.reduce((sum, value) => sum + value / values.length, 0));
  const [text, isUnreadable] = [describeMark(mark), points.some((point) => point.isUnreadable)];
  const circle = createSvg("circle", {
    cx: x, cy: y, r: points.length > 1 || isUnreadable ? GROUP_RADIUS : STATION_RADIUS,
    fill: currentPoints.length > 0 ? color : "transparent", stroke: color, class: isUnreadable ? "unreadable" : "",
    tabindex: 0, role: "button", "aria-label": text, "data-station": points[0].station,
  }, createTooltip(text));
  circle.onfocus = () => setText("map-value", text);
  circle.onkeydown = (event) => void (event.key === "Enter" && selectMark(mark));
  const symbol = points.length > 99 ? "+" : points.length > 1 ? String(points.length) : isUnreadable ? "?" : "";
  return symbol ? [circle, createLabel(x, y + 4, symbol, "middle", "value")] : [circle];
}

/** Labels the single stations whose label covers no other mark or label. */
function createValueLabels() {
  const labels = [];
  for (const mark of marks.filter(({ points }) => points.length === 1 && points[0].isCurrent)) {
    const label = { x: mark.x, y: mark.y - LABEL_OFFSET, text: String(Number(mark.points[0].value.toFixed(1))) };
    const isOverlapping = (other) => other !== mark && Math.abs(other.x - label.x) < LABEL_WIDTH && Math.abs(other.y - label.y) < LABEL_HEIGHT + 2;
    if (![...marks, ...labels].some(isOverlapping)) labels.push(label);
  }
  return labels.map(({ x, y, text }) => createLabel(x, y + 4, text, "middle", "value"));
}

/** Replaces the map. Each of `points` has `x`, `y`, `station`, `text`, `value`, `isCurrent` and `isUnreadable`. */
export function renderMarks(grid, points, computeColor) {
  const { tagName, dataset } = document.activeElement;
  marks = groupPoints(points);
  svg.replaceChildren(...grid, ...marks.flatMap((mark) => createMark(mark, computeColor)), ...(marks.length <= MAX_LABEL_COUNT ? createValueLabels() : []));
  setText("map-value", "");
  renderList();
  if (dataset.station === undefined) return;
  getElement("map-card").querySelector(`${tagName}[data-station="${CSS.escape(dataset.station)}"]`)?.focus({ preventScroll: true });
}

svg.addEventListener("pointermove", (event) => {
  const mark = findMark(event);
  if (mark) setText("map-value", describeMark(mark));
});
svg.addEventListener("click", (event) => {
  const mark = findMark(event);
  if (mark) selectMark(mark);
});
