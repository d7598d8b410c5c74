// The distribution of the data over the keys, from the network's sample of ranges.
//
// Peers' positions are no such sample: those of a young network all lie in the data that came first.

import { createLabel, createLine, createSvg, createTooltip, formatCount, getElement, truncateText } from "./dom.js";

const MIN_COLUMN_WIDTH = 30;
const MIN_LABEL_WIDTH = 80;

/** Sums consecutive ranges that start in one station and end in one station. */
function groupByStations(ranges) {
  const groups = [];
  for (const { keys, value_bytes: bytes } of ranges) {
    const [first, last] = [keys.start, keys.end ?? ""].map((key) => key.split("/")[0]);
    if (groups.at(-1)?.first !== first || groups.at(-1).last !== last) groups.push({ first, last, bytes: 0 });
    groups.at(-1).bytes += bytes;
  }
  return groups;
}

/** Joins the smallest pair of neighbours until `maxCount` groups are left, so that large stations keep their columns. */
function joinGroups(groups, maxCount) {
  while (groups.length > maxCount) {
    const sums = groups.slice(1).map((group, index) => groups[index].bytes + group.bytes);
    const index = sums.indexOf(Math.min(...sums));
    groups = groups.toSpliced(index, 2, { first: groups[index].first, last: groups[index + 1].last, bytes: sums[index] });
  }
  return groups;
}

function describeStations({ first, last }, maxLength) {
  if (first === last) return truncateText(first || "all keys", maxLength);
  return [first || "first", last || "last"].map((name) => truncateText(name, Math.floor(maxLength / 2))).join("–");
}

/** `network` is null while its totals are unknown. */
export function renderDistribution(network) {
  const svg = getElement("distribution");
  const ranges = network?.sampled_ranges ?? [];
  const totalBytes = ranges.reduce((sum, range) => sum + range.value_bytes, 0);
  if (totalBytes === 0) {
    return svg.replaceChildren(createLabel(0, 28, network ? "No range has reported any data." : "Waiting for the other peers.", "start"));
  }
  const groups = joinGroups(groupByStations(ranges), Math.max(1, svg.clientWidth / MIN_COLUMN_WIDTH));
  const [baseline, columnWidth] = [74, svg.clientWidth / groups.length];
  const maxBytes = Math.max(...groups.map((group) => group.bytes));
  const labelStep = Math.ceil(MIN_LABEL_WIDTH / columnWidth);
  const maxIndex = groups.findIndex((group) => group.bytes === maxBytes);
  svg.replaceChildren(createLine(0, baseline, svg.clientWidth, baseline), ...groups.map((group, index) => {
    const [x, width, height] = [(index + 0.5) * columnWidth, columnWidth * 0.72, (52 * group.bytes) / maxBytes];
    const percent = `${formatCount((100 * group.bytes) / totalBytes)}%`;
    const column = createSvg("g", { class: "peer" },
      createTooltip(`${describeStations(group, Infinity)}: about ${percent} of the data`),
      createSvg("rect", { class: "mark", x: x - width / 2, y: baseline - height, width, height, rx: 2 }),
      createLabel(x, baseline - height - 4, percent));
    const labelWidth = Math.min(labelStep * columnWidth, 2 * x, 2 * (svg.clientWidth - x));
    if (index === maxIndex || ((index - maxIndex) % labelStep === 0 && labelWidth >= MIN_LABEL_WIDTH)) {
      column.append(createLabel(x, baseline + 15, describeStations(group, Math.floor(labelWidth / 7.5))));
    }
    return column;
  }));
}
