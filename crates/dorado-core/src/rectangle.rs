//! Intervals of key hashes, and the rectangles of keys and hashes that ranges own.
//!
//! Almost every range owns all hashes of its keys. One that owns fewer is a **partition**.

use std::{cmp::Ordering, fmt, num::NonZeroU16};

use serde::{Deserialize, Serialize};

use crate::{Direction, Key, KeyInterval};

/// The key hashes that begin with one prefix of up to 15 bits.
///
/// Two such intervals are disjoint, or one contains the other. The value is a 1 bit followed by
/// the prefix, so every encoded value is valid.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HashInterval(NonZeroU16);

impl HashInterval {
    /// Every hash.
    pub const ALL: HashInterval = HashInterval(NonZeroU16::MIN);
    /// The length of the longest prefix.
    pub const MAX_DEPTH: u32 = 15;

    /// Returns the interval of `depth` that contains the hash `start`.
    pub fn from_start(start: u64, depth: u32) -> HashInterval {
        let bits = 1 << depth | start.checked_shr(u64::BITS - depth).unwrap_or(0) as u16;
        HashInterval(NonZeroU16::new(bits).expect("the leading bit is set"))
    }

    /// Returns the narrowest interval with the hash of `key`, which is its 64-bit XXH3.
    pub fn from_key(key: &[u8]) -> HashInterval {
        HashInterval::from_start(xxhash_rust::xxh3::xxh3_64(key), Self::MAX_DEPTH)
    }

    /// Returns the length of the prefix.
    pub fn get_depth(self) -> u32 {
        self.0.ilog2()
    }

    /// Returns the prefix, which is the index of the interval among those of its width.
    pub fn get_index(self) -> u16 {
        self.0.get() - (1 << self.get_depth())
    }

    /// Returns the fraction of all hashes that are in the interval.
    pub fn get_fraction(self) -> f64 {
        1.0 / f64::from(1u16 << self.get_depth())
    }

    /// Returns the inclusive lower bound.
    pub fn get_start(self) -> u64 {
        u64::from(self.0.get()).checked_shl(u64::BITS - self.get_depth()).unwrap_or(0)
    }

    /// Returns the exclusive upper bound, or `None` for no bound.
    pub fn get_end(self) -> Option<u64> {
        (self.get_start() | u64::MAX >> self.get_depth()).checked_add(1)
    }

    /// Returns the interval of `depth` that has this one's lower bound.
    pub fn with_depth(self, depth: u32) -> HashInterval {
        HashInterval::from_start(self.get_start(), depth)
    }

    /// Returns the interval of twice the width that contains this one.
    pub fn get_parent(self) -> Option<HashInterval> {
        NonZeroU16::new(self.0.get() >> 1).map(HashInterval)
    }

    /// Returns the other half of the parent.
    pub fn get_sibling(self) -> Option<HashInterval> {
        NonZeroU16::new(self.0.get() ^ 1).map(HashInterval)
    }

    /// Returns the ascending parts that `added_depth` more bits select, up to the longest prefix.
    pub fn list_parts(self, added_depth: u32) -> impl Iterator<Item = HashInterval> {
        let added_depth = added_depth.min(Self::MAX_DEPTH - self.get_depth());
        let suffixes = 0..1 << added_depth;
        suffixes.filter_map(move |suffix| {
            NonZeroU16::new(self.0.get() << added_depth | suffix).map(HashInterval)
        })
    }

    /// Returns true if every hash of `other` is in this interval.
    pub fn contains_interval(self, other: HashInterval) -> bool {
        let extra_depth = other.get_depth().checked_sub(self.get_depth());
        extra_depth.is_some_and(|depth| other.0.get() >> depth == self.0.get())
    }

    /// Returns true if the hash of `key` is in the interval.
    pub fn contains_key(self, key: &[u8]) -> bool {
        self == Self::ALL || self.contains_interval(HashInterval::from_key(key))
    }

    /// Returns the narrower interval, unless the two are disjoint.
    pub fn intersect(self, other: HashInterval) -> Option<HashInterval> {
        let inner = self.contains_interval(other).then_some(other);
        inner.or(other.contains_interval(self).then_some(self))
    }
}

impl Default for HashInterval {
    fn default() -> HashInterval {
        HashInterval::ALL
    }
}

/// An interval sorts directly before those that it contains.
impl Ord for HashInterval {
    fn cmp(&self, other: &HashInterval) -> Ordering {
        (self.get_start(), self.0).cmp(&(other.get_start(), other.0))
    }
}

impl PartialOrd for HashInterval {
    fn partial_cmp(&self, other: &HashInterval) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Formats the index of the interval among those of its width, and their number.
impl fmt::Debug for HashInterval {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.get_index(), 1u16 << self.get_depth())
    }
}

/// The keys of an interval whose hashes are in another. The default has every key.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rectangle {
    /// The bounds of the keys.
    pub interval: KeyInterval,
    /// The bounds of their hashes.
    pub hashes: HashInterval,
}

/// The position of a rectangle among disjoint ones.
pub type Corner = (Key, HashInterval);

impl Rectangle {
    /// Returns the smallest rectangle that contains `key`. It never overlaps two ranges.
    pub fn from_key(key: &Key) -> Rectangle {
        Rectangle { interval: KeyInterval::from_key(key), hashes: HashInterval::from_key(key) }
    }

    /// Returns the rectangle of `interval` and of this one's hashes.
    pub fn with_interval(&self, interval: KeyInterval) -> Rectangle {
        Rectangle { interval, hashes: self.hashes }
    }

    /// Returns the rectangle of this one's interval and of `hashes`.
    pub fn with_hashes(&self, hashes: HashInterval) -> Rectangle {
        Rectangle { interval: self.interval.clone(), hashes }
    }

    /// Returns the start of the interval, and the hashes.
    pub fn get_corner(&self) -> Corner {
        (self.interval.start.clone(), self.hashes)
    }

    /// Returns true if `key` is in the rectangle.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.interval.contains_key(key) && self.hashes.contains_key(key)
    }

    /// Returns true if the bounds of `other` are within those of this rectangle.
    pub fn contains_rectangle(&self, other: &Rectangle) -> bool {
        self.hashes.contains_interval(other.hashes)
            && self.interval.contains_interval(&other.interval)
    }

    /// Returns true if the intervals overlap, and so do the hashes.
    pub fn overlaps(&self, other: &Rectangle) -> bool {
        self.hashes.intersect(other.hashes).is_some() && self.interval.overlaps(&other.interval)
    }

    /// Returns the part that is in both, unless it is empty.
    pub fn intersect(&self, other: &Rectangle) -> Option<Rectangle> {
        let hashes = self.hashes.intersect(other.hashes)?;
        let interval = self.interval.intersect(&other.interval);
        (!interval.is_empty()).then_some(Rectangle { interval, hashes })
    }

    /// Returns disjoint rectangles that together are the part outside `other`.
    pub fn subtract(&self, other: &Rectangle) -> Vec<Rectangle> {
        let Some(shared) = self.intersect(other) else { return vec![self.clone()] };
        let get_side = |direction| {
            Some(self.with_interval(self.interval.get_remainder(&shared.interval, direction)?))
        };
        let ancestors = std::iter::successors(Some(shared.hashes), |hashes| hashes.get_parent());
        let siblings = ancestors.take_while(|hashes| *hashes != self.hashes);
        let beside = siblings.filter_map(|hashes| Some(shared.with_hashes(hashes.get_sibling()?)));
        (get_side(Direction::Reverse).into_iter().chain(beside))
            .chain(get_side(Direction::Forward))
            .collect()
    }

    /// Returns disjoint rectangles that together are the part outside all of `others`.
    pub fn subtract_all<'a>(
        &self,
        others: impl IntoIterator<Item = &'a Rectangle>,
    ) -> Vec<Rectangle> {
        let mut parts = Vec::from_iter((!self.interval.is_empty()).then(|| self.clone()));
        for other in others {
            let overlapping: Vec<_> = parts.extract_if(.., |part| part.overlaps(other)).collect();
            parts.extend(overlapping.iter().flat_map(|part| part.subtract(other)));
        }
        parts
    }

    /// Returns the union with `next`, if that is a rectangle and `next` is its upper part.
    pub fn join(&self, next: &Rectangle) -> Option<Rectangle> {
        if self.hashes == next.hashes && self.interval.end.as_ref() == Some(&next.interval.start) {
            return Some(self.with_interval(self.interval.extend(&next.interval)));
        }
        let is_upper_half = self.hashes < next.hashes && self.hashes.get_sibling()? == next.hashes;
        let parent = self.with_hashes(self.hashes.get_parent()?);
        (is_upper_half && self.interval == next.interval).then_some(parent)
    }
}

impl From<KeyInterval> for Rectangle {
    fn from(interval: KeyInterval) -> Rectangle {
        Rectangle { interval, hashes: HashInterval::ALL }
    }
}

impl fmt::Debug for Rectangle {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.hashes {
            HashInterval::ALL => write!(formatter, "{:?}", self.interval),
            hashes => write!(formatter, "{:?} partition {hashes:?}", self.interval),
        }
    }
}
