// Scans a station's readings, and classifies every period without one.
//
// A period counts as having no readings only if a scan's summary shows that it was read.

import { fetchJson, fetchLines } from "./api.js";
import { compareKeys, findFirst } from "./ring.js";

/** The newest readings up to this size are loaded. It bounds the cost to the peer's link. */
const MAX_VALUE_BYTES = 32_000_000;
const MAX_READING_COUNT = 150_000;
const FIRST_PAGE_COUNT = 20;
const PAGE_BYTES = 2_000_000;
/** A gap is longer than this many typical intervals between readings. */
const GAP_INTERVAL_COUNT = 2.5;
/** The interval of most stations, which is assumed for one with a single reading. */
const DEFAULT_INTERVAL_MS = 300_000;
const MIN_INTERVAL_MS = 10;
const MEDIAN_READING_COUNT = 16;
/** Fewer readings on one side of a period do not show that the station has changed its rate. */
const MIN_RATE_READING_COUNT = 8;
/** No rate is slower. */
const MAX_INTERVAL_MS = 86_400_000;

const decoder = new TextDecoder();

/** Returns the time of `key`, or null if it is not a reading's. */
function parseTime(key, station) {
  const timeText = key.slice(station.length + 1);
  const time = Date.parse(timeText);
  return Number.isNaN(time) || new Date(time).toISOString() !== timeText ? null : time;
}

/** Returns the time and fields of a record, or null if it is not a reading. */
function parseReading(record, station) {
  const time = parseTime(record.key, station);
  if (time === null) return null;
  try {
    const text = atob(record.value);
    const bytes = new Uint8Array(text.length);
    for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
    const { $v: version, ...fields } = JSON.parse(decoder.decode(bytes));
    return { time, fields: version === 1 ? fields : null };
  } catch {
    return { time, fields: null };
  }
}

/**
 * Scans the period from `start` to `end`, newest first. In the result, `readings` ascend in time,
 * and each of `gaps` has the kind "unreadable", "unloaded" or "silent". `closedLosses` has the periods
 * in which readings may have been lost. If there are few readings, `timesBefore` and `timesAfter` have
 * those of the next ones outside the period, which show the station's rate.
 */
export async function scanReadings(station, start, end, signal) {
  const formatKey = (time) => `${station}/${new Date(time).toISOString()}`;
  const findTime = (key) => findFirst(start, end, (time) => compareKeys(formatKey(time), key) >= 0);
  const result = { station, start, end, readings: [], gaps: [], closedLosses: [], valueBytes: 0, foreignCount: 0, timesBefore: [], timesAfter: [] };
  let [pageEnd, limit, recordCount] = [formatKey(end), FIRST_PAGE_COUNT, 0];
  while (pageEnd !== null) {
    const addRemainder = (kind, reason) => result.gaps.push({ kind, reason, start, end: findTime(pageEnd) });
    if (limit < 1) {
      addRemainder("unloaded", "the period has too much data for this page");
      break;
    }
    let [summary, failure] = [null, "the response ended without a summary"];
    const parameters = { start: formatKey(start), end: pageEnd, reverse: true, limit };
    await fetchLines("scan", parameters, signal, (line) => {
      if ("complete" in line) return void (summary = line);
      const reading = parseReading(line, station);
      if (reading) result.readings.push(reading);
      if (!reading?.fields) result.foreignCount++;
      result.valueBytes += line.size;
      recordCount++;
    }).catch((error) => void (failure = error.message));
    if (!summary) {
      addRemainder("unreadable", failure);
      break;
    }
    for (const { start: startKey, end: endKey, reason } of summary.missing) {
      result.gaps.push({ kind: "unreadable", reason, start: findTime(startKey), end: endKey ? findTime(endKey) : end });
    }
    for (const { start: startKey, end: endKey, closed_at: closedAt } of summary.closed_losses ?? []) {
      result.closedLosses.push({ closedAt, start: findTime(startKey), end: endKey ? findTime(endKey) : end });
    }
    result.expiredBefore ??= summary.expired_before;
    pageEnd = summary.next_key;
    const byteBudget = Math.min(PAGE_BYTES, MAX_VALUE_BYTES - result.valueBytes);
    limit = Math.min(MAX_READING_COUNT - recordCount, Math.floor(byteBudget / (1 + result.valueBytes / recordCount)));
  }
  result.readings.reverse();
  result.isUnknownStation = recordCount + result.gaps.length === 0 && await isStationUnknown(station);
  if (result.readings.length < MEDIAN_READING_COUNT && result.gaps.every((gap) => gap.end - gap.start < end - start)) {
    // ":" follows the digits.
    const sides = [{ start: `${station}/0`, end: formatKey(start), reverse: true }, { start: formatKey(end), end: `${station}/:` }];
    [result.timesBefore, result.timesAfter] = await Promise.all(sides.map((bounds) => scanTimes(station, bounds, signal)));
  }
  for (const period of findSilentPeriods(result)) {
    const loss = result.closedLosses.find((loss) => loss.start < period.end && period.start < loss.end);
    result.gaps.push({ ...period, reason: loss && describeClosedLoss(loss) });
  }
  return result;
}

/** Returns true if `station` provably has no key at any time, and no entry in the registry. */
async function isStationUnknown(station) {
  const page = await fetchJson("stations", { start: `${station}/`, limit: 1, no_times: true }).catch(() => null);
  return Boolean(page?.complete) && !page.closed_losses?.length && page.stations[0]?.station !== station;
}

/** Returns the ascending times of the first few readings of `bounds`, or none if the scan is incomplete. */
async function scanTimes(station, bounds, signal) {
  const lines = [];
  await fetchLines("scan", { ...bounds, limit: MEDIAN_READING_COUNT, keys_only: true }, signal, (line) => lines.push(line)).catch(() => null);
  if (!lines.pop()?.complete) return [];
  return lines.map(({ key }) => parseTime(key, station)).filter((time) => time !== null).sort((a, b) => a - b);
}

/** Returns `scan` with a gap of the kind "absent" for each long period whose readings lack `field`. */
export function addFieldGaps(scan, field) {
  const readings = scan.readings.filter(({ fields }) => Number.isFinite(fields?.[field]));
  const absentCount = field === "" ? 0 : scan.readings.length - readings.length;
  const periods = absentCount > 0 ? findSilentPeriods(scan, readings) : [];
  return { ...scan, absentCount, gaps: [...scan.gaps, ...periods.map((period) => ({ ...period, kind: "absent" }))] };
}

export function describeClosedLoss({ closedAt }) {
  return `Readings may have been lost; an operator closed the loss at ${closedAt}.`;
}

function listSortedIntervals(times) {
  return Float64Array.from(times.slice(1), (time, index) => time - times[index]).sort();
}

/** With two senders, half of the intervals are short. So it selects one above the median. */
const selectTypicalInterval = (intervals) => Math.min(intervals[Math.floor(intervals.length * 0.6)], MAX_INTERVAL_MS);

/** Returns the typical interval of `times` if they are many and regular, or else 0. */
function findRegularInterval(times) {
  if (times.length < MIN_RATE_READING_COUNT) return 0;
  const intervals = listSortedIntervals(times);
  const typical = selectTypicalInterval(intervals);
  const similarCount = intervals.filter((interval) => Math.abs(interval - typical) <= typical / 10).length;
  return similarCount >= 0.45 * intervals.length ? typical : 0;
}

/** Returns the regular interval before `time`, or that after it if it is longer: a station may change its rate. */
function findLocalInterval(times, time) {
  const index = findFirst(0, times.length, (index) => times[index] > time);
  const sides = [times.slice(Math.max(index - MEDIAN_READING_COUNT, 0), index), times.slice(index, index + MEDIAN_READING_COUNT)];
  return Math.max(...sides.map(findRegularInterval));
}

/** Uploads with one time are stored milliseconds apart, and count once. */
function listDistinctTimes({ timesBefore, timesAfter }, readings) {
  const times = [...timesBefore, ...readings.map(({ time }) => time), ...timesAfter];
  return times.filter((time, index) => !(time - times[index - 1] < MIN_INTERVAL_MS));
}

/** Of up to two intervals, the longer may be a gap. */
function findOverallInterval(times) {
  const intervals = listSortedIntervals(times);
  return intervals.length > 2 ? selectTypicalInterval(intervals) : Math.min(intervals[0] ?? DEFAULT_INTERVAL_MS, MAX_INTERVAL_MS);
}

/** Returns the long periods of `scan` that were read and have none of `readings`. */
function findSilentPeriods(scan, readings = scan.readings) {
  const { start, end, gaps, timesBefore, timesAfter } = scan;
  const times = listDistinctTimes(scan, readings);
  const overallInterval = findOverallInterval(times.length > 3 ? times : listDistinctTimes(scan, scan.readings));
  const points = [...readings.map(({ time }) => time), timesAfter[0] ?? end].map((time) => ({ start: time, end: time }));
  const periods = [];
  let cursor = timesBefore.at(-1) ?? start;
  for (const next of [...points, ...gaps].sort((a, b) => a.start - b.start)) {
    const limit = GAP_INTERVAL_COUNT * (findLocalInterval(times, cursor) || overallInterval);
    if (next.start - cursor > limit) periods.push({ kind: "silent", start: Math.max(cursor, start), end: Math.min(next.start, end) });
    cursor = Math.max(cursor, next.end);
  }
  return periods.filter((period) => period.start < period.end);
}
