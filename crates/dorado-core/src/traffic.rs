//! Where a holder's client traffic goes: a bounded sample of its recent requests.
//!
//! The sample belongs to the peer and not to a range, because a range at a busy append point splits
//! by size many times a second. Time is counted in periods, which the caller ends.

use std::collections::VecDeque;

use crate::{Direction, HashInterval, Key, KeyInterval, Rectangle, key::count_shared_prefix};

/// What a request costs a holder besides its fragments, in bytes: messages, entries and a sync.
pub const REQUEST_BYTES: u64 = 400;
/// A message with this many writes is a batch, and each of them costs its key and its entry.
pub const MIN_BATCH_WRITES: usize = 4;
const BATCHED_WRITE_BYTES: u64 = 80;
/// The complete periods in which a load must show before a range splits for it.
const PATTERN_PERIOD_COUNT: usize = 4;
const KEPT_PERIOD_COUNT: usize = 12;
const MAX_PERIOD_SAMPLES: usize = 128;
/// The samples that each period needs for a pattern.
const MIN_PERIOD_SAMPLES: usize = 4;
/// The fraction of the load that each side of a split key must have, in every period.
const MIN_SIDE_FRACTION: f64 = 0.2;
/// The fraction of a period's writes that must be beyond the median of one, two and three periods before.
/// On congested links, writes that began together arrive over several periods, in any order.
const MIN_ADVANCED_FRACTIONS: [f64; 3] = [0.25, 0.5, 0.85];
/// The fraction of a peer's writes that an append point must have if it spans several ranges.
const MIN_TRAIL_FRACTION: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RequestKind {
    Read,
    Write,
    BatchedWrite,
}

/// One request, which stands for those since the previous sample.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The lowest key that the request wrote or returned.
    pub first_key: Key,
    /// The highest.
    pub last_key: Key,
    /// The hashes of those keys.
    pub hashes: HashInterval,
    kind: RequestKind,
}

impl Sample {
    fn from_write(key: &[u8], kind: RequestKind) -> Sample {
        let (key, hashes) = (Key::from(key), HashInterval::from_key(key));
        Sample { first_key: key.clone(), last_key: key, hashes, kind }
    }

    fn is_write(&self) -> bool {
        self.kind != RequestKind::Read
    }

    fn is_in(&self, rectangle: &Rectangle) -> bool {
        rectangle.hashes.intersect(self.hashes).is_some()
            && rectangle.interval.contains_key(&self.first_key)
    }
}

/// A sample, and the bytes that it stands for.
type Weighted = (Sample, f64);

#[derive(Default)]
struct Period {
    samples: Vec<Weighted>,
    /// The bytes between two samples, and those since the last.
    step_bytes: f64,
    unsampled_bytes: f64,
}

/// The samples of each period of a pattern, oldest first, each sorted by key.
struct History<'a>(Vec<Vec<&'a Weighted>>);

fn sum_bytes<'a>(samples: impl IntoIterator<Item = &'a Weighted>) -> f64 {
    samples.into_iter().map(|(_, byte_count)| byte_count).sum()
}

fn compute_share(samples: &[&Weighted], is_counted: impl Fn(&Sample) -> bool) -> f64 {
    let counted = samples.iter().copied().filter(|(sample, _)| is_counted(sample));
    sum_bytes(counted) / sum_bytes(samples.iter().copied())
}

fn find_median<'a>(samples: &[&'a Weighted]) -> Option<&'a Key> {
    let mut remaining = sum_bytes(samples.iter().copied()) / 2.0;
    let median = samples.iter().find(|(_, byte_count)| {
        remaining -= byte_count;
        remaining < 0.0
    });
    median.map(|(sample, _)| &sample.first_key)
}

impl History<'_> {
    /// Returns the bytes of the quietest period, or 0 if one has too few samples.
    fn get_sustained_bytes(&self) -> f64 {
        let measure_period = |samples: &Vec<&Weighted>| match samples.len() {
            ..MIN_PERIOD_SAMPLES => 0.0,
            _ => sum_bytes(samples.iter().copied()),
        };
        self.0.iter().map(measure_period).reduce(f64::min).unwrap_or(0.0)
    }

    /// Returns the shortest key that divides the load of every period, and cuts through few reads.
    fn find_split_key(&self) -> Option<Key> {
        let newest = self.0.last()?;
        let pairs = newest.windows(2).map(|pair| (&pair[0].0.last_key, &pair[1].0.first_key));
        let separators = pairs.filter(|(lower, upper)| lower < upper);
        let rank_key = |key: Key| {
            let get_smaller_fraction = |samples: &Vec<&Weighted>| {
                let below = compute_share(samples, |sample| sample.last_key < key);
                below.min(compute_share(samples, |sample| sample.first_key >= key))
            };
            let fraction = self.0.iter().map(get_smaller_fraction).fold(1.0, f64::min);
            (fraction >= MIN_SIDE_FRACTION).then_some((key.len(), -(fraction * 1000.0) as i64, key))
        };
        let keys = separators.map(|(lower, upper)| Key::find_separator(lower, upper));
        keys.filter_map(rank_key).min().map(|(.., key)| key)
    }

    /// Returns the append point, if the writes keep moving in `direction` and no key divides them.
    fn find_append_point(&self, direction: Direction) -> Option<AppendPoint> {
        let byte_count = Some(self.get_sustained_bytes()).filter(|count| *count > 0.0)?;
        let medians: Vec<_> =
            self.0.iter().map(|period| find_median(period)).collect::<Option<_>>()?;
        let has_advanced = |(lag, min_fraction): (usize, f64)| {
            medians.iter().zip(&self.0[lag..]).all(|(median, later)| {
                let is_beyond =
                    |sample: &Sample| direction.compare_keys(&sample.first_key, median).is_gt();
                compute_share(later, is_beyond) >= min_fraction
            })
        };
        let first = medians.first()?;
        let last = medians.last()?;
        ((1..).zip(MIN_ADVANCED_FRACTIONS).all(has_advanced) && self.find_split_key().is_none())
            .then(|| {
                let fixed_length = count_shared_prefix(first, last) / 2;
                let last_byte_count = sum_bytes(self.0.last().into_iter().flatten().copied());
                let is_batched = |sample: &Sample| sample.kind == RequestKind::BatchedWrite;
                AppendPoint {
                    is_batched: compute_share(&self.0.concat(), is_batched) > 0.5,
                    key: (*last).clone(),
                    fixed_length,
                    direction,
                    byte_count,
                    last_byte_count,
                }
            })
    }
}

/// Writes that always go beyond the earlier ones, so that no split key spreads them.
#[derive(Clone, Debug, PartialEq)]
pub struct AppendPoint {
    /// The median key of the last complete period.
    pub key: Key,
    /// The length of a prefix of `key` that the next keys will probably share.
    pub fixed_length: usize,
    /// The order of the keys in time.
    pub direction: Direction,
    /// The bytes of the quietest period, which may have had only the start of the load.
    pub byte_count: f64,
    /// The bytes of the last complete period.
    pub last_byte_count: f64,
    /// True if most of the bytes came in batches, as those of a bulk load do.
    pub is_batched: bool,
}

/// The requests of the current period and of the last 12.
pub struct TrafficMeter {
    /// Newest first, starting with the current one.
    periods: VecDeque<Period>,
}

impl Default for TrafficMeter {
    fn default() -> TrafficMeter {
        TrafficMeter { periods: (0..=KEPT_PERIOD_COUNT).map(|_| Period::default()).collect() }
    }
}

impl TrafficMeter {
    /// Counts a read of the keys of `span` with `hashes`, and of `byte_count` bytes of fragments.
    pub fn record_read(&mut self, span: &KeyInterval, hashes: HashInterval, byte_count: u64) {
        self.record_cost(byte_count + REQUEST_BYTES, || {
            let last_key = span.end.clone().unwrap_or_else(|| span.start.clone());
            Sample { first_key: span.start.clone(), last_key, hashes, kind: RequestKind::Read }
        });
    }

    /// Counts a write of `key` with `byte_count` bytes of fragments, in a message of `write_count`.
    pub fn record_write(&mut self, key: &[u8], byte_count: u64, write_count: usize) {
        let (kind, overhead_bytes) = match write_count {
            ..MIN_BATCH_WRITES => (RequestKind::Write, REQUEST_BYTES),
            _ => (RequestKind::BatchedWrite, BATCHED_WRITE_BYTES),
        };
        self.record_cost(byte_count + overhead_bytes, || Sample::from_write(key, kind));
    }

    fn record_cost(&mut self, byte_count: u64, create_sample: impl FnOnce() -> Sample) {
        let period = &mut self.periods[0];
        period.unsampled_bytes += byte_count as f64;
        if period.unsampled_bytes < period.step_bytes {
            return;
        }
        period.samples.push((create_sample(), std::mem::take(&mut period.unsampled_bytes)));
        if period.samples.len() == MAX_PERIOD_SAMPLES {
            let join_pair = |[first, second]: &[Weighted; 2]| {
                let heavier = if first.1 >= second.1 { first } else { second };
                (heavier.0.clone(), first.1 + second.1)
            };
            period.samples = period.samples.as_chunks().0.iter().map(join_pair).collect();
            period.step_bytes = sum_bytes(&period.samples) / period.samples.len() as f64;
        }
    }

    /// Ends the current period, and `count - 1` further ones without a request.
    pub fn end_periods(&mut self, count: usize) {
        for _ in 0..count.min(self.periods.len()) {
            self.periods.pop_back();
            self.periods.push_front(Period::default());
        }
    }

    /// Returns the samples of the last complete period, each with the bytes that it stands for.
    pub fn list_last_samples(&self) -> &[(Sample, f64)] {
        &self.periods[1].samples
    }

    fn count_bytes(&self, age: usize, is_counted: impl Fn(&Sample) -> bool) -> f64 {
        sum_bytes(self.periods[age].samples.iter().filter(|(sample, _)| is_counted(sample)))
    }

    /// Returns the bytes in `rectangle` of the last complete period.
    pub fn get_last_bytes(&self, rectangle: &Rectangle) -> f64 {
        self.count_bytes(1, |sample| sample.is_in(rectangle))
    }

    /// Returns the bytes in `rectangle` of the quietest of the last 4 complete periods. Unlike those of one
    /// period, they rarely exceed the mean of a few random requests.
    pub fn get_sustained_bytes(&self, rectangle: &Rectangle) -> f64 {
        let count_bytes = |age| self.count_bytes(age, |sample| sample.is_in(rectangle));
        (1..=PATTERN_PERIOD_COUNT).map(count_bytes).fold(f64::INFINITY, f64::min)
    }

    /// Returns the highest mean of the bytes per period in `rectangle`, over the spans that end now.
    /// It rises with a load at once, and is zero 12 periods after its last request.
    pub fn get_recent_bytes(&self, rectangle: &Rectangle) -> f64 {
        let mut byte_count = 0.0;
        let compute_mean = |age: usize| {
            byte_count += self.count_bytes(age, |sample| sample.is_in(rectangle));
            byte_count / (age + 1) as f64
        };
        (0..self.periods.len()).map(compute_mean).fold(0.0, f64::max)
    }

    fn select_history(&self, is_selected: impl Fn(&Sample) -> bool) -> History<'_> {
        let select_period = |age: usize| {
            let samples = self.periods[age].samples.iter();
            let mut samples: Vec<_> = samples.filter(|(sample, _)| is_selected(sample)).collect();
            samples.sort_by(|first, second| first.0.first_key.cmp(&second.0.first_key));
            samples
        };
        History((1..=PATTERN_PERIOD_COUNT).rev().map(select_period).collect())
    }

    /// Returns a key that divides the sustained load of `rectangle`, and that load in bytes per period.
    pub fn find_split_key(&self, rectangle: &Rectangle) -> Option<(Key, f64)> {
        let history = self.select_history(|sample| sample.is_in(rectangle));
        let byte_count = Some(history.get_sustained_bytes()).filter(|count| *count > 0.0)?;
        let is_inside = |key: &Key| rectangle.interval.is_split_key(key);
        Some((history.find_split_key().filter(is_inside)?, byte_count))
    }

    /// Returns the append point of `rectangle`, if it has one that is not moving into its neighbour.
    pub fn find_append_point(&self, rectangle: &Rectangle) -> Option<AppendPoint> {
        let own = self.select_history(|sample| sample.is_write() && sample.is_in(rectangle));
        if own.get_sustained_bytes() > 0.0 && own.find_split_key().is_some() {
            return None;
        }
        let directions = [Direction::Forward, Direction::Reverse].into_iter();
        directions.filter(|direction| self.is_frontier(rectangle, *direction)).find_map(
            |direction| {
                let find_in_trail =
                    || self.select_trail(rectangle, direction)?.find_append_point(direction);
                own.find_append_point(direction).or_else(find_in_trail)
            },
        )
    }

    /// Returns true if `rectangle` has new writes, and those beyond it have not grown by comparison.
    fn is_frontier(&self, rectangle: &Rectangle, direction: Direction) -> bool {
        let count_writes = |ages: [usize; 2], rectangle: &Rectangle| -> f64 {
            let is_counted = |sample: &Sample| sample.is_write() && sample.is_in(rectangle);
            ages.iter().map(|age| self.count_bytes(*age, is_counted)).sum()
        };
        let beyond = KeyInterval::default().get_remainder(&rectangle.interval, direction);
        let growth = beyond.map(|keys| rectangle.with_interval(keys)).map_or(0.0, |beyond| {
            count_writes([0, 1], &beyond)
                - count_writes([PATTERN_PERIOD_COUNT - 1, PATTERN_PERIOD_COUNT], &beyond)
        });
        count_writes([0, 1], rectangle) > 4.0 * growth.max(0.0)
    }

    /// Returns the writes in and behind `rectangle`, as far back as the oldest period has nearly as
    /// many as the newest. A range that split off recently has its append point's history there.
    fn select_trail(&self, rectangle: &Rectangle, direction: Direction) -> Option<History<'_>> {
        let beyond = KeyInterval::default().get_remainder(&rectangle.interval, direction);
        let is_behind = |sample: &Sample| {
            sample.is_write()
                && rectangle.hashes.contains_interval(sample.hashes)
                && !beyond.as_ref().is_some_and(|keys| keys.contains_key(&sample.first_key))
        };
        let is_reached =
            |sample: &Sample, bound: &Key| direction.compare_keys(&sample.first_key, bound).is_ge();
        let history = self.select_history(is_behind);
        let mut oldest = history.0.first()?.clone();
        let newest = history.0.last()?;
        if direction == Direction::Forward {
            oldest.reverse();
        }
        let mut oldest_bytes = 0.0;
        let is_enough = |(_, (bound, byte_count)): &(usize, &&Weighted)| {
            oldest_bytes += byte_count;
            let reached =
                newest.iter().copied().filter(|(sample, _)| is_reached(sample, &bound.first_key));
            oldest_bytes >= 0.8 * sum_bytes(reached)
        };
        let index =
            oldest.iter().enumerate().find(is_enough).map_or(usize::MAX, |(index, _)| index);
        let bound = &oldest.get(index.max(MIN_PERIOD_SAMPLES - 1)).or(oldest.last())?.0.first_key;
        let trail = self.select_history(|sample| is_behind(sample) && is_reached(sample, bound));
        // Bursts at unrelated keys are sometimes in order by chance.
        let all_writes = self.select_history(|sample| sample.is_write()).get_sustained_bytes();
        (trail.get_sustained_bytes() >= MIN_TRAIL_FRACTION * all_writes).then_some(trail)
    }
}
