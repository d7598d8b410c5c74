// Decides when the plotted readings and stations are loaded again, and describes that schedule.
//
// A `load` has the `availability` at its start, its `endTime`, `isComplete`, and `isLarge` if it costs
// too much to be repeated regularly.

import { formatDuration } from "./dom.js";

/** A scan takes the link before repair does, so it is repeated less often while a range is degraded. */
const REPAIR_INTERVAL_MS = 300_000;
const INCOMPLETE_INTERVAL_MS = 60_000;
/** Limits the loads while the unreadable ranges keep changing. */
const MIN_INTERVAL_MS = 10_000;

let availability = { outages: "", recoveryCount: 0, isReachable: true, isDegraded: false };

export const getAvailability = () => availability;

export function recordFailedPoll() {
  availability = { ...availability, isReachable: false };
}

export function recordAvailability({ status }, network) {
  const isDegraded = status.degraded_range_count > 0;
  const hasRecovered = !availability.isReachable || (availability.isDegraded && !isDegraded);
  const outages = [
    status.unreadable_range_count, network?.unreadable_range_count, network?.lost_range_count,
    ...(network?.unreadable_intervals ?? []).map(({ start }) => start),
  ].filter(Boolean).join("\n");
  availability = { outages, recoveryCount: availability.recoveryCount + Number(hasRecovered), isReachable: true, isDegraded };
}

const haveOutagesChanged = (load) => load.availability.outages !== availability.outages;

function findInterval(load, intervalMs) {
  if (!load.isComplete) return INCOMPLETE_INTERVAL_MS;
  return availability.isDegraded ? Math.max(intervalMs, REPAIR_INTERVAL_MS) : intervalMs;
}

export function isReloadDue(load, intervalMs) {
  if (!load.isComplete && load.availability.recoveryCount !== availability.recoveryCount) return true;
  return !load.isLarge && Date.now() - load.endTime > (haveOutagesChanged(load) ? MIN_INTERVAL_MS : findInterval(load, intervalMs));
}

export function describeReload(load, intervalMs) {
  const change = haveOutagesChanged(load) ? "Out of date: ranges have failed or recovered since. " : "";
  if (load.isLarge) return `${change}This is too large to be reloaded regularly.`;
  if (change) return `${change}Reloading.`;
  const interval = findInterval(load, intervalMs);
  return `Reloaded every ${formatDuration(interval)}${interval > intervalMs ? ", as this peer has ranges to repair" : ""}.`;
}
