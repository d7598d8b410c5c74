// The repair backlog and the upload over time, from the samples that this page has polled.
// The peer keeps no history. A period without samples stays empty, and is never interpolated.

import {
  createHtml, createLabel, createLine, createSvg, formatCount, formatDuration, formatQuantity,
  formatRate, getElement, roundUpStep, setText,
} from "./dom.js";

const [MIN_WINDOW_MS, MAX_WINDOW_MS] = [30_000, 1_800_000];
const MAX_SAMPLE_GAP_MS = 8000;
const AXIS_WIDTH = 66;
/** The traffic classes, from the bottom of the stack, with their labels. */
const CLASSES = { control: "Control", foreground: "Clients", repair: "Repair", rebalance: "Rebalance" };

/** Runs of consecutive samples from one run of the peer. */
let runs = [];
let previous = null;

export function recordSample(status, time) {
  const isConsecutive = previous?.status.peer_id === status.peer_id
    && time > previous.time && time - previous.time <= MAX_SAMPLE_GAP_MS
    && status.peer_sent_bytes >= previous.status.peer_sent_bytes;
  if (isConsecutive) {
    const computeRate = (field) =>
      ((status[field] - previous.status[field]) * 1000) / (time - previous.time);
    const rates = Object.keys(CLASSES).map((name) => computeRate(`${name}_sent_bytes`));
    runs.at(-1).push({ time, rates, backlog: status.missing_fragment_count });
  } else {
    runs = [...runs.filter((run) => run.at(-1)?.time > time - MAX_WINDOW_MS), []];
  }
  if (runs[0][0]?.time < time - MAX_WINDOW_MS) runs[0].shift();
  previous = { status, time };
}

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Draws the values of `getLayers` for each sample as a stack, in the colours of `classNames`. */
function renderStack(svg, classNames, getLayers, maximum, formatValue) {
  const now = Date.now();
  const age = now - (runs.flat()[0]?.time ?? now);
  const windowMs = Math.min(Math.max(age, MIN_WINDOW_MS), MAX_WINDOW_MS);
  const [width, top, bottom] = [svg.clientWidth, 14, svg.clientHeight - 18];
  const computeX = (time) => width - (width - AXIS_WIDTH) * Math.min(1, (now - time) / windowMs);
  const children = [
    createLabel(AXIS_WIDTH, bottom + 15, `${formatDuration(windowMs)} ago`, "start"),
    createLabel(width, bottom + 15, "now", "end"),
  ];
  for (const [y, text] of [[bottom, "0"], [top, formatValue(maximum)]]) {
    children.push(createLine(AXIS_WIDTH, y, width, y), createLabel(AXIS_WIDTH - 8, y + 4, text, "end"));
  }
  for (const run of runs.filter((run) => run.length > 1)) {
    const traceSum = (layerCount) => run.map((sample) => {
      const sum = sumValues(getLayers(sample).slice(0, layerCount));
      return `${computeX(sample.time)},${bottom - ((bottom - top) * sum) / maximum}`;
    });
    // Drawn from the top, so that the outline of an empty layer is hidden by the one below it.
    for (const [index, className] of [...classNames.entries()].reverse()) {
      const upper = traceSum(index + 1);
      const points = [...upper, ...traceSum(index).reverse()].join(" ");
      children.push(createSvg("g", { class: className },
        createSvg("polygon", { class: "area", points }),
        createSvg("polyline", { class: "stroke curve", points: upper.join(" ") })));
    }
  }
  svg.replaceChildren(...children);
}

export function renderHistory({ status, upload_limit_bytes_per_second: uploadLimit }) {
  const samples = runs.flat();
  const backlog = status.missing_fragment_count;
  setText("backlog-value", backlog ? `${formatQuantity(backlog, "fragment")} to rebuild here` : "None");
  const maxBacklog = roundUpStep(Math.max(10, ...samples.map((sample) => sample.backlog)));
  renderStack(getElement("backlog"), ["repair"], (sample) => [sample.backlog], maxBacklog, formatCount);

  const rates = runs.at(-1).at(-1)?.rates;
  const limit = uploadLimit === null ? "" : ` of ${formatRate(uploadLimit)}`;
  setText("bandwidth-value", rates ? formatRate(sumValues(rates)) + limit : "Measuring");
  const maxBits = roundUpStep(8 * Math.max(1000, ...samples.map((sample) => sumValues(sample.rates))));
  renderStack(getElement("bandwidth"), Object.keys(CLASSES), (sample) => sample.rates, maxBits / 8, formatRate);
  getElement("bandwidth-legend").replaceChildren(...Object.entries(CLASSES).map(([name, label], index) =>
    createHtml("li", { class: name }, rates ? `${label} ${formatRate(rates[index])}` : label)));
}
