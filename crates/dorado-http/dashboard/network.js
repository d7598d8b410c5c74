// The totals of the whole network.

import { SlowPoll } from "./api.js";
import {
  createHtml, formatBytes, formatClock, formatCount, formatDuration, formatQuantity, getElement, setText,
} from "./dom.js";

const REFRESH_INTERVAL_MS = 15_000;
const poll = new SlowPoll("network");

function describeTotals(health) {
  const versions = Object.entries(health.versions).map(([version, count]) => `${formatCount(count)} on ${version}`);
  const forecast = health.full_in_s === null ? "not growing" : `full in ${formatDuration(1000 * health.full_in_s)}`;
  return [
    `${formatQuantity(health.live_peer_count, "live peer")} (${versions.join(", ")}), ${formatCount(health.dead_peer_count)} gone.`,
    `${formatBytes(health.used_bytes)} used, ${formatBytes(health.free_bytes)} free, ${forecast}.`,
    `${formatQuantity(health.range_count, "range")}: ${formatCount(health.degraded_range_count)} degraded,`,
    `${formatCount(health.unreadable_range_count)} unreadable, ${formatCount(health.lost_range_count)} lost.`,
  ].join(" ");
}

function listProblems(health) {
  const describeKeys = ({ start, end }) => `The keys from ${start || "the first"} to ${end ?? "the last"}`;
  return [
    ...(health.complete ? [] : ["Some peers did not answer in time, so these totals may be too low."]),
    ...health.unreadable_intervals.map((keys) => `${describeKeys(keys)} are unreadable. The operator must bring their peers back.`),
    ...health.lost_intervals.map((keys) => `${describeKeys(keys)} were declared lost. The operator must restore them and close the loss.`),
  ];
}

function renderNetwork() {
  const health = poll.value;
  setText("network-time", health ? `at ${formatClock(poll.time - 1000 * health.age_s)}` : "");
  setText("network-totals", health ? describeTotals(health) : `Unknown: ${poll.error.message}.`);
  const problems = health ? listProblems(health) : [];
  getElement("network-problems").replaceChildren(...problems.map((text) => createHtml("li", {}, text)));
}

export const refreshNetwork = () => poll.refresh(REFRESH_INTERVAL_MS, renderNetwork);
