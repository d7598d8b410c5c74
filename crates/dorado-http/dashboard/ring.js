// The ring and the key distribution. Positions are samples of that distribution, so a peer's angle
// is the estimated quantile of its position.

import {
  createLabel, createLine, createSvg, createTooltip, formatBytes, formatCount, getElement, truncateText,
} from "./dom.js";
import { classifyRange } from "./health.js";

/** Only this many peers are ever probed, which bounds the connections that the page causes. */
const LOAD_SAMPLE_SIZE = 64;
const MAX_PROBE_COUNT = 32;
const PROBE_INTERVAL_MS = 20_000;
const MAX_LOAD_AGE_MS = 3 * PROBE_INTERVAL_MS;
const [RANGE_RADIUS, RING_RADIUS, MAX_BAR_LENGTH, LABEL_RADIUS] = [112, 126, 56, 196];
const LABEL_COUNT = 8;
const MAX_DEPARTURE_AGE_MS = 120_000;

/** The result of the last probe of each peer: its time, and `bytes` or null. */
const loads = new Map();
/** The peers that this page saw disappear, with their `position` and the `time`. */
export const departures = new Map();
let previousPoll = { peers: [], time: 0 };
const encoder = new TextEncoder();

export function chooseProbes({ peers }) {
  const sample = peers.map((peer) => peer.peer_id).sort().slice(0, LOAD_SAMPLE_SIZE);
  const isDue = (id) => !(Date.now() - loads.get(id)?.time < PROBE_INTERVAL_MS);
  return sample.filter(isDue).slice(0, MAX_PROBE_COUNT);
}

export function recordLoads({ peers }, probedIds) {
  const time = Date.now();
  for (const { peer_id: id, load_bytes: bytes } of peers) {
    if (bytes !== null || probedIds.includes(id)) loads.set(id, { time, bytes });
  }
  for (const [id, load] of loads) if (time - load.time > MAX_LOAD_AGE_MS) loads.delete(id);
}

export function recordDepartures({ peers }) {
  const time = Date.now();
  // A routing table that is only a sample also drops peers that have not left.
  const isComplete = [...peers, ...previousPoll.peers].every((peer) => peer.weight === 1);
  for (const { peer_id: id, position } of isComplete ? previousPoll.peers : []) {
    departures.set(id, { position, time: previousPoll.time });
  }
  for (const peer of peers) departures.delete(peer.peer_id);
  for (const [id, departure] of departures) {
    if (time - departure.time > MAX_DEPARTURE_AGE_MS) departures.delete(id);
  }
  previousPoll = { peers, time };
}

/** Keys sort by their UTF-8 bytes, and JavaScript strings by UTF-16 code units. */
export function compareKeys(first, second) {
  const [firstBytes, secondBytes] = [encoder.encode(first), encoder.encode(second)];
  const index = firstBytes.findIndex((byte, index) => byte !== secondBytes[index]);
  return index < 0 ? firstBytes.length - secondBytes.length : firstBytes[index] - (secondBytes[index] ?? -1);
}

/** Returns the first integer from `low` to `high` for which the monotonic `predicate` holds. */
export function findFirst(low, high, predicate) {
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    if (predicate(middle)) high = middle;
    else low = middle + 1;
  }
  return low;
}

function computePoint(quantile, radius) {
  const angle = 2 * Math.PI * quantile;
  return [radius * Math.sin(angle), -radius * Math.cos(angle)];
}

function addQuantiles(peers) {
  const totalWeight = peers.reduce((sum, peer) => sum + peer.weight, 0);
  let rank = 0;
  return peers.map((peer) => {
    rank += peer.weight;
    return { ...peer, share: peer.weight / totalWeight, quantile: (rank - peer.weight / 2) / totalWeight };
  });
}

function createPeerBars(peers, ownId) {
  const getLoad = (peer) => loads.get(peer.peer_id)?.bytes ?? null;
  const maxLoad = Math.max(1, ...peers.map(getLoad));
  const width = Math.min(13, (0.6 * 2 * Math.PI * RING_RADIUS) / peers.length);
  // This peer is drawn last, as its neighbours overlap it in a large network.
  return peers.toSorted((a, b) => (a.peer_id === ownId) - (b.peer_id === ownId)).map((peer) => {
    const [load, isOwn] = [getLoad(peer), peer.peer_id === ownId];
    const [x1, y1] = computePoint(peer.quantile, RING_RADIUS);
    const [x2, y2] = computePoint(peer.quantile, RING_RADIUS + 4 + (MAX_BAR_LENGTH * load) / maxLoad);
    const colour = isOwn ? "own" : peer.suspected ? "critical" : "peer";
    const attributes = {
      x1, y1, x2, y2,
      class: `stroke ${colour} ${load === null && !peer.suspected ? "unknown-load" : ""}`,
      "stroke-width": Math.max(width, isOwn ? 4 : load === null ? 0 : 2),
    };
    const position = peer.position === "" ? "no position yet" : `at ${peer.position}`;
    const loadText = load === null ? "load not sampled" : `load about ${formatBytes(load)}`;
    const tooltip = createTooltip(`${peer.peer_id.slice(0, 8)}, ${position}, ${loadText}`);
    return createSvg("line", attributes, tooltip);
  });
}

function findQuantile(peers, key) {
  const peer = peers[findFirst(0, peers.length, (index) => compareKeys(peers[index].position, key) >= 0)];
  return peer ? peer.quantile - peer.share / 2 : 1;
}

/** Draws a dot between the neighbours of each departed peer. */
function createDepartureMarks(peers) {
  const groups = Map.groupBy(departures, ([, { position }]) => findQuantile(peers, position));
  return [...groups].flatMap(([quantile, group]) => group.slice(0, 7).map(([id], index) => {
    const [cx, cy] = computePoint(quantile, RING_RADIUS + MAX_BAR_LENGTH - 8 * index);
    return createSvg("circle", { class: "mark critical", cx, cy, r: 3.2 }, createTooltip(`${id.slice(0, 8)} left`));
  }));
}

function createRangeArcs(ranges, peers) {
  // The weakest ranges are drawn last, so that they stay visible where arcs overlap.
  return ranges.toSorted((a, b) => b.live_fragment_count - a.live_fragment_count).map((range) => {
    const start = findQuantile(peers, range.start);
    const end = range.end === null ? 1 : findQuantile(peers, range.end);
    const halfLength = Math.max((end - start) / 2 - 0.002, 0.003);
    const [from, to] = [-1, 1].map((sign) => computePoint((start + end) / 2 + sign * halfLength, RANGE_RADIUS));
    const d = `M${from}A${RANGE_RADIUS} ${RANGE_RADIUS} 0 ${Number(halfLength > 0.25)} 1 ${to}`;
    const count = range.live_fragment_count;
    const text = `${range.start || "first key"} to ${range.end ?? "last key"}: ${count} live fragments`;
    return createSvg("path", { d, class: `stroke ${classifyRange(count)}`, "stroke-width": 7 },
      createTooltip(range.surveyed ? text : `${text} (estimate)`));
  });
}

function createKeyLabels(peers) {
  return Array.from({ length: LABEL_COUNT }, (_, index) => {
    const quantile = index / LABEL_COUNT;
    const peer = peers.find((peer) => peer.quantile >= quantile) ?? peers.at(-1);
    const [x, y] = computePoint(quantile, LABEL_RADIUS);
    const anchor = Math.abs(x) < 1 ? "middle" : x > 0 ? "start" : "end";
    return createLabel(x, y + 4, truncateText(peer.position.split("/")[0], 13), anchor);
  });
}

/** Groups positions by station, or by the longest prefix that gives at most `maxCount` groups. */
function groupByPrefix(peers, maxCount) {
  const stations = peers.map((peer) => [...peer.position.split("/")[0]]);
  for (let length = Math.min(32, Math.max(1, ...stations.map((name) => name.length))); ; length--) {
    const groups = new Map();
    peers.forEach((peer, index) => {
      const prefix = stations[index].slice(0, length).join("") + (stations[index].length > length ? "…" : "");
      groups.set(prefix, (groups.get(prefix) ?? 0) + peer.share);
    });
    if (groups.size <= maxCount || length === 1) return [...groups];
  }
}

function renderDistribution(peers) {
  const svg = getElement("distribution");
  const groups = groupByPrefix(addQuantiles(peers.filter((peer) => peer.position !== "")), svg.clientWidth / 16);
  if (groups.length === 0) {
    return svg.replaceChildren(createLabel(0, 28, "No peer has taken a position yet.", "start"));
  }
  const [baseline, columnWidth] = [74, svg.clientWidth / groups.length];
  const maxShare = Math.max(...groups.map(([, share]) => share));
  const labelStep = Math.ceil(44 / columnWidth);
  svg.replaceChildren(createLine(0, baseline, svg.clientWidth, baseline), ...groups.map(([prefix, share], index) => {
    const [x, width, height] = [(index + 0.5) * columnWidth, columnWidth * 0.72, (52 * share) / maxShare];
    const percent = `${formatCount(100 * share)}%`;
    const column = createSvg("g", { class: "peer" },
      createTooltip(`${prefix}: about ${percent} of the peers`),
      createSvg("rect", { class: "mark", x: x - width / 2, y: baseline - height, width, height, rx: 2 }));
    if (columnWidth > 28 || share === maxShare) column.append(createLabel(x, baseline - height - 4, percent));
    if (index % labelStep === Math.floor(labelStep / 2)) {
      column.append(createLabel(x, baseline + 15, truncateText(prefix, Math.floor((labelStep * columnWidth) / 7))));
    }
    return column;
  }));
}

export function renderRing(overview) {
  const peers = addQuantiles(overview.peers);
  const ownId = overview.status.peer_id;
  const sampledLoads = peers.map((peer) => loads.get(peer.peer_id)?.bytes).filter(Number.isFinite);
  const meanLoad = sampledLoads.reduce((sum, bytes) => sum + bytes, 0) / sampledLoads.length;
  getElement("ring").replaceChildren(
    createSvg("circle", { r: RANGE_RADIUS, class: "grid", "stroke-width": 7 }),
    ...createRangeArcs(overview.ranges, peers),
    ...createPeerBars(peers, ownId),
    ...createDepartureMarks(peers),
    ...createKeyLabels(peers),
    createLabel(0, -34, "Load of this peer"),
    createLabel(0, 6, formatBytes(loads.get(ownId)?.bytes ?? 0), "middle", "value"),
    createLabel(0, 32, sampledLoads.length > 1 ? `mean ${formatBytes(meanLoad)}` : ""),
    createLabel(0, 50, sampledLoads.length > 1 ? `of ${sampledLoads.length} sampled peers` : ""),
  );
  renderDistribution(overview.peers);
}
