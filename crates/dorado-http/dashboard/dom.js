// Element construction and number formats. Text only ever enters the page as a text node.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export const createTooltip = (text) => createSvg("title", {}, text);

export function createLabel(x, y, text, anchor = "middle", className = "") {
  return createSvg("text", { x, y, "text-anchor": anchor, class: className }, text);
}

export function createLine(x1, y1, x2, y2, className = "grid") {
  return createSvg("line", { x1, y1, x2, y2, class: className });
}

/** Changes the text only if it differs, so that a screen reader announces it once. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${Math.round(count) === 1 ? "" : "s"}`;

function formatScaled(value, units) {
  let index = 0;
  for (; value >= 999.5 && index < units.length - 1; index++) value /= 1000;
  return `${Number(value.toFixed(value < 100 && index > 0 ? 1 : 0))} ${units[index]}`;
}

export const formatBytes = (bytes) => formatScaled(bytes, ["B", "KB", "MB", "GB", "TB", "PB"]);

export const formatRate = (bytesPerSecond) =>
  formatScaled(bytesPerSecond * 8, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);

export function formatDuration(milliseconds) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"]];
  const [length, unit] = units.find(([length]) => milliseconds >= 2 * length) ?? [1000, "s"];
  return `${Math.round(milliseconds / length)} ${unit}`;
}

export const formatClock = (time) => new Date(time).toLocaleTimeString([], { hourCycle: "h23" });

export function truncateText(text, length) {
  const characters = [...text];
  return characters.length > length ? `${characters.slice(0, length - 1).join("")}…` : text;
}

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`. */
export function roundUpStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) ?? 10);
}
