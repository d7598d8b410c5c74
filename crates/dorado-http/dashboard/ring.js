// The ring of peers and ranges. A key's angle is its estimated quantile among the peers' positions and
// the ranges' first keys, so that both get space even where the positions do not follow the data.

import { createLabel, createSvg, createTooltip, formatBytes, formatQuantity, getElement, truncateText } from "./dom.js";
import { classifyRange } from "./health.js";
import { countUnlistedRanges } from "./network.js";

/** Only this many peers are ever probed, which bounds the connections that the page causes. */
const LOAD_SAMPLE_SIZE = 64;
const MAX_PROBE_COUNT = 32;
const PROBE_INTERVAL_MS = 20_000;
const MAX_LOAD_AGE_MS = 3 * PROBE_INTERVAL_MS;
const [RANGE_RADIUS, RING_RADIUS, MAX_BAR_LENGTH, LABEL_RADIUS] = [112, 126, 56, 196];
const UNLISTED_RADIUS = 100;
const LABEL_COUNT = 8;
const OUTAGE_KINDS = ["unreadable", "lost"];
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

/** Returns the peers and the first keys of the drawn ranges in key order, with their `quantile` and `share` of the ring. */
function createScale({ peers, ranges }, network) {
  const intervals = [...ranges, ...OUTAGE_KINDS.flatMap((kind) => network?.[`${kind}_intervals`] ?? [])];
  const starts = [...new Set(intervals.map(({ start }) => start))];
  const peerWeight = peers.reduce((sum, peer) => sum + peer.weight, 0);
  // All ranges of the network together weigh as much as all peers.
  const weight = peerWeight / Math.max(1, starts.length, network?.range_count ?? peerWeight);
  const totalWeight = peerWeight + weight * starts.length;
  let rank = 0;
  return [...starts.map((position) => ({ position, weight })), ...peers].sort((a, b) => compareKeys(a.position, b.position)).map((entry) => {
    rank += entry.weight;
    return { ...entry, share: entry.weight / totalWeight, quantile: (rank - entry.weight / 2) / totalWeight };
  });
}

function createPeerBars(peers, ownId) {
  const getLoad = (peer) => loads.get(peer.peer_id)?.bytes ?? null;
  const maxLoad = Math.max(1, ...peers.map(getLoad));
  const meanShare = peers.reduce((sum, peer) => sum + peer.share, 0) / peers.length;
  const width = Math.min(13, 0.6 * 2 * Math.PI * RING_RADIUS * meanShare);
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

function findQuantile(scale, key) {
  const entry = scale[findFirst(0, scale.length, (index) => compareKeys(scale[index].position, key) >= 0)];
  return entry ? entry.quantile - entry.share / 2 : 1;
}

/** Draws a dot between the neighbours of each departed peer. */
function createDepartureMarks(scale) {
  const groups = Map.groupBy(departures, ([, { position }]) => findQuantile(scale, position));
  return [...groups].flatMap(([quantile, group]) => group.slice(0, 7).map(([id], index) => {
    const [cx, cy] = computePoint(quantile, RING_RADIUS + MAX_BAR_LENGTH - 8 * index);
    return createSvg("circle", { class: "mark critical", cx, cy, r: 3.2 }, createTooltip(`${id.slice(0, 8)} left`));
  }));
}

function createArc(scale, keys, radius, attributes, text) {
  const [start, end] = [findQuantile(scale, keys.start), keys.end === null ? 1 : findQuantile(scale, keys.end)];
  const halfLength = Math.max((end - start) / 2 - 0.002, 0.003);
  const [from, to] = [-1, 1].map((sign) => computePoint((start + end) / 2 + sign * halfLength, radius));
  const d = `M${from}A${radius} ${radius} 0 ${Number(halfLength > 0.25)} 1 ${to}`;
  return createSvg("path", { d, ...attributes }, createTooltip(`${keys.start || "first key"} to ${keys.end ?? "last key"}: ${text}`));
}

function createRangeArcs(ranges, scale) {
  // The weakest ranges are drawn last, so that they stay visible where arcs overlap.
  return ranges.toSorted((a, b) => b.live_fragment_count - a.live_fragment_count).map((range) => {
    const count = range.live_fragment_count;
    const attributes = { class: `stroke ${range.open_loss ? "critical" : classifyRange(count)}`, "stroke-width": 7 };
    return createArc(scale, range, RANGE_RADIUS, attributes, `${count} live fragments${range.surveyed ? "" : " (estimate)"}`);
  });
}

/** Draws the network's unreadable and lost ranges, and a dashed arc where those that it does not list are. */
function createOutageArcs(network, scale) {
  return (network ? OUTAGE_KINDS : []).flatMap((kind) => {
    const [intervals, unlistedCount] = [network[`${kind}_intervals`], countUnlistedRanges(network, kind)];
    const arcs = intervals.map((keys) => createArc(scale, keys, RANGE_RADIUS, { class: "stroke critical outage" }, kind));
    if (unlistedCount === 0) return arcs;
    const [keys, text] = [{ start: intervals.at(-1).start, end: null }, formatQuantity(unlistedCount, `more ${kind} range`)];
    return [...arcs, createArc(scale, keys, UNLISTED_RADIUS, { class: "stroke critical unlisted" }, text)];
  });
}

function createKeyLabels(scale) {
  return Array.from({ length: LABEL_COUNT }, (_, index) => {
    const quantile = index / LABEL_COUNT;
    const { position } = scale.findLast((entry) => entry.quantile - entry.share / 2 <= quantile) ?? scale[0];
    const [x, y] = computePoint(quantile, LABEL_RADIUS);
    const anchor = Math.abs(x) < 1 ? "middle" : x > 0 ? "start" : "end";
    return createLabel(x, y + 4, truncateText(position.split("/")[0], 13), anchor);
  });
}

/** `network` is null while its totals are unknown. */
export function renderRing(overview, network) {
  const scale = createScale(overview, network);
  const peers = scale.filter((entry) => "peer_id" in entry);
  const ownId = overview.status.peer_id;
  const sampledLoads = peers.map((peer) => loads.get(peer.peer_id)?.bytes).filter(Number.isFinite);
  const meanLoad = sampledLoads.reduce((sum, bytes) => sum + bytes, 0) / sampledLoads.length;
  getElement("ring").replaceChildren(
    createSvg("circle", { r: RANGE_RADIUS, class: "grid", "stroke-width": 7 }),
    ...createRangeArcs(overview.ranges, scale),
    ...createOutageArcs(network, scale),
    ...createPeerBars(peers, ownId),
    ...createDepartureMarks(scale),
    ...createKeyLabels(scale),
    createLabel(0, -34, "Load of this peer"),
    createLabel(0, 6, formatBytes(loads.get(ownId)?.bytes ?? 0), "middle", "value"),
    createLabel(0, 32, sampledLoads.length > 1 ? `mean ${formatBytes(meanLoad)}` : ""),
    createLabel(0, 50, sampledLoads.length > 1 ? `of ${sampledLoads.length} sampled peers` : ""),
  );
}
