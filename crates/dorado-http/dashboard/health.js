// This peer's health and contribution, and its ranges by live fragment count.

import {
  createHtml, createLabel, createLine, createSvg, formatBytes, formatCount, formatQuantity,
  getElement,
} from "./dom.js";

const FRAGMENT_COUNT = 14;
const DATA_FRAGMENT_COUNT = 10;

export function classifyRange(liveCount) {
  if (liveCount === FRAGMENT_COUNT) return "good";
  return liveCount > DATA_FRAGMENT_COUNT ? "warning" : "critical";
}

/** A count that is extrapolated from a sample has two significant digits. */
function countLivePeers(peers) {
  const count = peers.reduce((sum, peer) => sum + (peer.suspected ? 0 : peer.weight), 0);
  return peers.every((peer) => peer.weight === 1) ? count : Number(count.toPrecision(2));
}

/** Returns the most severe condition of the peer and of the `network`, which may be null. */
export function assessHealth(overview, network) {
  const [level, title, detail] = addNetworkCondition(findCondition(overview), overview.status.joined ? network : null);
  const failure = overview.status.last_store_failure;
  if (!failure) return { level, title, detail };
  return {
    level: level === "good" ? "warning" : level,
    title: level === "good" ? "Disk error" : title,
    detail: `${detail} Since this peer started, its store has failed: ${failure}`,
  };
}

function addNetworkCondition([level, title, detail], network) {
  if (level === "critical" || !network) return [level, title, detail];
  const describeShare = (count) => `${formatCount(count)} of the network's ${formatQuantity(network.range_count, "range")}`;
  const { unreadable_range_count: unreadableCount, lost_range_count: lostCount } = network;
  if (unreadableCount > 0) return ["critical", "Data unreadable", `${describeShare(unreadableCount)} cannot be read. ${detail}`];
  if (lostCount > 0) return ["critical", "Data lost", `A loss is open in ${describeShare(lostCount)}. ${detail}`];
  return [level, title, detail];
}

function findCondition({ status, ranges, peers, revoked, full }) {
  const countBelow = (limit) => ranges.filter((range) => range.live_fragment_count < limit).length;
  const describeShare = (count) => `${formatCount(count)} of ${formatQuantity(ranges.length, "range")}`;
  const peerCount = countLivePeers(peers);
  if (revoked) return ["critical", "Revoked", "The operator has revoked this peer. Keep its data, and run “dorado doctor”."];
  if (!status.joined) {
    return ["warning", "Not connected", "This peer has not reached another one, and keeps trying. If this lasts over a minute, “dorado doctor” names the cause."];
  }
  if (!status.ready) return ["warning", "Waiting", "The network is not initialized yet, or no other peer answers."];
  if (peerCount < FRAGMENT_COUNT) {
    const count = formatQuantity(peerCount - 1, "other peer");
    return ["critical", "Too few peers", `This peer reaches ${count}. Repair needs 14 in all. “dorado doctor” names the cause.`];
  }
  if (countBelow(DATA_FRAGMENT_COUNT) > 0) {
    const share = describeShare(countBelow(DATA_FRAGMENT_COUNT));
    const detail = `Fewer than 10 live fragments in ${share}: some readings may be unreadable.`;
    return ["critical", "Data at risk", `${detail} Please keep this peer running.`];
  }
  const lostCount = ranges.filter((range) => range.open_loss).length;
  if (lostCount > 0) {
    return ["critical", "Data lost", `A loss is open in ${describeShare(lostCount)}, so scans are incomplete until the operator closes it.`];
  }
  if (full) return ["warning", "Full", "This peer has no space for new readings. Raise --storage-limit, or free space on its disk."];
  if (status.leaving) {
    return ["warning", "Leaving", `${formatQuantity(status.region_count, "range")} left to hand off.`];
  }
  if (countBelow(FRAGMENT_COUNT) > 0) {
    const lowest = Math.min(...ranges.map((range) => range.live_fragment_count));
    const detail = `Fragments are missing in ${describeShare(countBelow(FRAGMENT_COUNT))}.`;
    return [classifyRange(lowest), "Repairing", `${detail} The weakest has ${lowest}, and 10 are needed.`];
  }
  if (ranges.length === 0) return ["good", "Ready", "This peer is connected, and holds no range yet."];
  return ["good", "Healthy", "Every range held here has all 14 fragments, as far as this peer knows."];
}

function createTile(title, value, detail, isEstimate = false) {
  const heading = createHtml("h2", {}, title);
  if (isEstimate) heading.append(createHtml("small", {}, "estimate"));
  const children = [heading, createHtml("strong", {}, value), createHtml("p", {}, detail)];
  return createHtml("div", { class: "card" }, ...children);
}

export function renderTiles({ status, ranges, peers, storage_limit_bytes: limitBytes }, departureCount) {
  const sumRanges = (field) => ranges.reduce((sum, range) => sum + range[field], 0);
  const limit = limitBytes === null ? "no limit" : `limit ${formatBytes(limitBytes)}`;
  const valueBytes = formatBytes(sumRanges("value_bytes"));
  getElement("tiles").replaceChildren(
    createTile("Readings you help keep", formatCount(sumRanges("value_count")),
      `${valueBytes} in ${formatQuantity(ranges.length, "range")}`),
    createTile("Fragments stored", formatBytes(status.stored_bytes + status.spare_bytes),
      `${formatBytes(status.disk_bytes)} on disk, ${limit}`),
    createTile("Sent for clients", formatBytes(status.foreground_sent_bytes), "since this peer started"),
    createTile("Fragments repaired", formatCount(status.fragments_repaired), "since this peer started"),
    createTile("Peers online", formatCount(countLivePeers(peers)),
      departureCount > 0 ? `${formatCount(departureCount)} left in the last 2 min`
        : formatQuantity(status.open_connection_count, "open connection"), true),
  );
}

export function renderFragments(ranges) {
  const svg = getElement("fragments");
  const [baseline, columnWidth] = [112, svg.clientWidth / 6];
  // One column for each count from 14 down to 10, and one for all lower counts.
  const counts = Array(6).fill(0);
  for (const range of ranges) counts[Math.min(FRAGMENT_COUNT - range.live_fragment_count, 5)]++;
  const columns = counts.map((count, index) => {
    const liveCount = FRAGMENT_COUNT - index;
    const height = count === 0 ? 0 : Math.max(2, (84 * count) / Math.max(...counts));
    const [x, y] = [(index + 0.5) * columnWidth, baseline - height];
    const width = columnWidth * 0.62;
    return createSvg("g", { class: classifyRange(liveCount), "data-live": liveCount, "data-count": count },
      createSvg("rect", { class: "mark", x: x - width / 2, y, width, height, rx: 3 }),
      createLabel(x, y - 6, formatCount(count), "middle", count > 0 ? "value" : ""),
      createLabel(x, baseline + 16, index === 5 ? "under 10" : String(liveCount)));
  });
  svg.replaceChildren(
    createLine(0, baseline, svg.clientWidth, baseline),
    createLine(5 * columnWidth, 14, 5 * columnWidth, baseline + 18, "threshold"),
    ...columns,
  );
}
