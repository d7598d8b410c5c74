// Scans a station's readings, and classifies every period without one.
//
// A period counts as having no readings only if a scan's summary shows that it was read.

import { fetchLines } from "./api.js";
import { compareKeys, findFirst } from "./ring.js";

/** The newest readings up to this size are loaded. It bounds the cost to the peer's link. */
const MAX_VALUE_BYTES = 32_000_000;
const MAX_READING_COUNT = 150_000;
const FIRST_PAGE_COUNT = 20;
const PAGE_BYTES = 2_000_000;
/** A gap is longer than this many typical intervals between readings. */
const GAP_INTERVAL_COUNT = 2.5;
/** The interval of most stations, which is assumed if there are too few readings to tell. */
const DEFAULT_INTERVAL_MS = 300_000;
const MIN_INTERVAL_MS = 10;
const MEDIAN_READING_COUNT = 16;
/** Fewer readings on one side of a period do not show that the station has changed its rate. */
const MIN_RATE_READING_COUNT = 8;
/** No rate is slower. */
const MAX_INTERVAL_MS = 86_400_000;

const decoder = new TextDecoder();

/** Returns the time and fields of a record, or null if it is not a reading. */
function parseReading(record, station) {
  const timeText = record.key.slice(station.length + 1);
  const time = Date.parse(timeText);
  if (Number.isNaN(time) || new Date(time).toISOString() !== timeText) return null;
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
 * in which readings may have been lost.
 */
export async function scanReadings(station, start, end, signal) {
  const formatKey = (time) => `${station}/${new Date(time).toISOString()}`;
  const findTime = (key) => findFirst(start, end, (time) => compareKeys(formatKey(time), key) >= 0);
  const result = { station, start, end, readings: [], gaps: [], closedLosses: [], valueBytes: 0, foreignCount: 0 };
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
    pageEnd = summary.next_key;
    const byteBudget = Math.min(PAGE_BYTES, MAX_VALUE_BYTES - result.valueBytes);
    limit = Math.min(MAX_READING_COUNT - recordCount, Math.floor(byteBudget / (1 + result.valueBytes / recordCount)));
  }
  result.readings.reverse();
  result.isUnknownStation = recordCount + result.gaps.length === 0 && await lacksKeys(station, signal);
  for (const period of findSilentPeriods(result)) {
    const loss = result.closedLosses.find((loss) => loss.start < period.end && period.start < loss.end);
    result.gaps.push({ ...period, reason: loss && describeClosedLoss(loss) });
  }
  return result;
}

/** Returns true if `station` provably has no key at any time. */
async function lacksKeys(station, signal) {
  let isEmpty = false;
  await fetchLines("scan", { prefix: `${station}/`, limit: 1, keys_only: true }, signal, (line) => {
    isEmpty = line.complete && line.count === 0 && !line.closed_losses?.length;
  }).catch(() => null);
  return isEmpty;
}

/** Returns `scan` with a gap of the kind "absent" for each long period whose readings lack `field`. */
export function addFieldGaps(scan, field) {
  const readings = scan.readings.filter(({ fields }) => Number.isFinite(fields?.[field]));
  const absentCount = field === "" ? 0 : scan.readings.length - readings.length;
  const periods = absentCount > 0 ? findSilentPeriods({ ...scan, readings }) : [];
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

/** Returns the long periods that were read and have no readings. */
function findSilentPeriods({ start, end, readings, gaps }) {
  // Uploads with one time are stored milliseconds apart.
  const times = readings.map(({ time }) => time).filter((time, index, all) => !(time - all[index - 1] < MIN_INTERVAL_MS));
  const points = readings.map(({ time }) => ({ start: time, end: time }));
  const occupied = [...points, ...gaps, { start: end, end }].sort((a, b) => a.start - b.start);
  const overallInterval = times.length > 3 ? selectTypicalInterval(listSortedIntervals(times)) : DEFAULT_INTERVAL_MS;
  const periods = [];
  let cursor = start;
  for (const next of occupied) {
    const limit = GAP_INTERVAL_COUNT * (findLocalInterval(times, cursor) || overallInterval);
    if (next.start - cursor > limit) periods.push({ kind: "silent", start: cursor, end: next.start });
    cursor = Math.max(cursor, next.end);
  }
  return periods;
}
