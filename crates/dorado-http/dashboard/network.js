// The totals of the whole network.

import { fetchJson } from "./api.js";
import {
  createHtml, formatBytes, formatClock, formatCount, formatDuration, formatQuantity, getElement, setText,
} from "./dom.js";

const REFRESH_INTERVAL_MS = 15_000;
/** A collection waits for silent peers. */
const RESPONSE_TIMEOUT_MS = 60_000;
/** The peer lists at most this many intervals of each kind. */
const MAX_INTERVAL_COUNT = 8;

let nextRequestTime = 0;
/** The last totals, or null if they are unknown. */
export let networkHealth = null;

/** Returns the number of unreadable or lost ranges that follow the listed ones. */
export function countUnlistedRanges(health, kind) {
  const listedCount = health[`${kind}_intervals`].length;
  return listedCount < MAX_INTERVAL_COUNT ? 0 : health[`${kind}_range_count`] - listedCount;
}

function describeForecast({ full_range_count: fullCount, full_in_s: seconds }) {
  if (fullCount > 0) return "refusing writes";
  return seconds === null ? "not growing" : `refusing writes in about ${formatDuration(1000 * seconds)}`;
}

function describeTotals(health) {
  const versions = Object.entries(health.versions).map(([version, count]) => `${formatCount(count)} on ${version}`);
  const otherCount = Object.values(health.versions).reduce((rest, count) => rest - count, health.live_peer_count);
  if (otherCount > 0) versions.push(`${formatCount(otherCount)} on others`);
  const sparedPercent = health.stored_bytes === 0 ? 100 : Math.floor((100 * health.spared_bytes) / health.stored_bytes);
  return [
    `${formatQuantity(health.live_peer_count, "live peer")} (${versions.join(", ")}), ${formatCount(health.dead_peer_count)} gone.`,
    `${formatBytes(health.used_bytes)} used, ${formatBytes(health.free_bytes)} free, ${describeForecast(health)}.`,
    `${sparedPercent}% of the data has spares.`,
    `${formatQuantity(health.range_count, "range")}: ${formatCount(health.degraded_range_count)} degraded,`,
    `${formatCount(health.unreadable_range_count)} unreadable, ${formatCount(health.lost_range_count)} lost.`,
  ].join(" ");
}

function listProblems(health) {
  const describeKeys = ({ start, end }) => `The keys from ${start || "the first"} to ${end ?? "the last"}`;
  const describeUnlisted = (kind) => (countUnlistedRanges(health, kind) > 0
    ? [`Only the first ${MAX_INTERVAL_COUNT} of ${formatCount(health[`${kind}_range_count`])} ${kind} ranges are listed.`] : []);
  return [
    ...(health.complete ? [] : ["Some peers did not answer in time, so these totals may be too low."]),
    ...(health.failed_store_count > 0 ? [`The store has failed on ${formatQuantity(health.failed_store_count, "peer")}.`] : []),
    ...(health.full_range_count > 0 ? [`Writes are refused in ${formatQuantity(health.full_range_count, "full range")}. The operator must add peers or delete readings.`] : []),
    ...health.unreadable_intervals.map((keys) => `${describeKeys(keys)} are unreadable. The operator must bring their peers back.`),
    ...describeUnlisted("unreadable"),
    ...health.lost_intervals.map((keys) => `${describeKeys(keys)} were declared lost. The operator must restore them and close the loss.`),
    ...describeUnlisted("lost"),
  ];
}

/** Requests the totals, unless a request is pending or has just ended. */
export async function refreshNetwork() {
  if (Date.now() < nextRequestTime) return;
  nextRequestTime = Infinity;
  let [time, totals, problems] = ["", "", []];
  try {
    const health = await fetchJson("network", {}, RESPONSE_TIMEOUT_MS);
    [time, totals, problems] = [`at ${formatClock(Date.now() - 1000 * health.age_s)}`, describeTotals(health), listProblems(health)];
    networkHealth = health;
  } catch (error) {
    [networkHealth, totals] = [null, `Unknown: ${error.message}.`];
  }
  nextRequestTime = Date.now() + REFRESH_INTERVAL_MS;
  setText("network-time", time);
  setText("network-totals", totals);
  getElement("network-problems").replaceChildren(...problems.map((text) => createHtml("li", {}, text)));
}
