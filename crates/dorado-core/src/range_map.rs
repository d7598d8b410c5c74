//! A map from disjoint rectangles to the newest descriptor known for them.
//!
//! For each key the highest epoch wins. When only one child of a split is known, the rest of the
//! parent stays in the map as pieces that are narrower than their descriptor.

use std::{collections::BTreeMap, ops::Bound};

use crate::{Descriptor, Direction, HashInterval, Key, KeyInterval, Rectangle};

/// A rectangle and its value.
#[derive(Clone, Debug)]
pub struct Piece<V> {
    /// The keys for which `value` has the newest descriptor.
    pub rectangle: Rectangle,
    /// The descriptor, and any state that belongs to it.
    pub value: V,
}

impl<V: AsRef<Descriptor>> Piece<V> {
    /// Returns true unless a newer descriptor is known for some key of this piece's descriptor.
    pub fn is_whole(&self) -> bool {
        let descriptor = self.value.as_ref();
        self.rectangle.hashes == descriptor.hashes && self.rectangle.interval == descriptor.interval
    }
}

/// The pieces of one hash interval, by their start. Their key intervals are disjoint.
type Layer<V> = BTreeMap<Key, Piece<V>>;

fn find_in_layer<'a, V>(
    layer: &'a Layer<V>,
    interval: &KeyInterval,
) -> impl DoubleEndedIterator<Item = &'a Piece<V>> + use<'a, V> {
    let start: &[u8] = &interval.start;
    let preceding = layer.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(start)));
    let preceding = preceding.map(|(_, piece)| piece).next_back();
    let end =
        interval.end.as_deref().map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(start)));
    let following = layer.range::<[u8], _>((Bound::Included(start), end));
    let preceding = preceding.filter(|piece| piece.rectangle.interval.overlaps(interval));
    preceding.into_iter().chain(following.map(|(_, piece)| piece))
}

fn scan_layer<'a, V>(
    layer: &'a Layer<V>,
    interval: &KeyInterval,
    direction: Direction,
) -> impl Iterator<Item = &'a Piece<V>> + use<'a, V> {
    let mut pieces = find_in_layer(layer, interval);
    std::iter::from_fn(move || match direction {
        Direction::Forward => pieces.next(),
        Direction::Reverse => pieces.next_back(),
    })
}

/// Disjoint pieces, ordered by their hashes and then by key.
#[derive(Clone, Debug)]
pub struct RangeMap<V> {
    /// No layer is empty.
    layers: BTreeMap<HashInterval, Layer<V>>,
}

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        RangeMap { layers: BTreeMap::new() }
    }
}

impl<V> RangeMap<V> {
    /// Returns the number of pieces.
    pub fn len(&self) -> usize {
        self.layers.values().map(Layer::len).sum()
    }

    /// Returns true if there is no piece.
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    /// Iterates over all pieces.
    pub fn iter(&self) -> impl Iterator<Item = &Piece<V>> {
        self.layers.values().flat_map(Layer::values)
    }

    /// Returns the piece whose rectangle is `rectangle`.
    pub fn get(&self, rectangle: &Rectangle) -> Option<&Piece<V>> {
        let piece = self.layers.get(&rectangle.hashes)?.get(&rectangle.interval.start)?;
        (piece.rectangle == *rectangle).then_some(piece)
    }

    /// Returns the value of the piece whose rectangle is `rectangle`.
    pub fn get_mut(&mut self, rectangle: &Rectangle) -> Option<&mut V> {
        let piece = self.layers.get_mut(&rectangle.hashes)?.get_mut(&rectangle.interval.start)?;
        (piece.rectangle == *rectangle).then_some(&mut piece.value)
    }

    /// Removes the piece whose rectangle is `rectangle`.
    pub fn remove(&mut self, rectangle: &Rectangle) -> Option<Piece<V>> {
        self.get(rectangle)?;
        let layer = self.layers.get_mut(&rectangle.hashes)?;
        let piece = layer.remove(&rectangle.interval.start);
        if layer.is_empty() {
            self.layers.remove(&rectangle.hashes);
        }
        piece
    }

    fn find_layers(&self, hashes: HashInterval) -> impl Iterator<Item = &Layer<V>> {
        let wider = (0..hashes.get_depth())
            .filter_map(move |depth| self.layers.get(&hashes.with_depth(depth)));
        let contained = self.layers.range(hashes..);
        let contained = contained.take_while(move |(other, _)| hashes.contains_interval(**other));
        wider.chain(contained.map(|(_, layer)| layer))
    }

    /// Iterates over the pieces that overlap `rectangle`.
    pub fn find_overlapping(&self, rectangle: &Rectangle) -> impl Iterator<Item = &Piece<V>> {
        let layers = self.find_layers(rectangle.hashes);
        layers.flat_map(|layer| find_in_layer(layer, &rectangle.interval))
    }

    /// Returns the first `count` pieces that a scan of `rectangle` in `direction` meets. Those that
    /// it meets at once are ordered by their hashes.
    pub fn list_first(
        &self,
        rectangle: &Rectangle,
        direction: Direction,
        count: usize,
    ) -> Vec<&Piece<V>> {
        let interval = &rectangle.interval;
        let layers = self.find_layers(rectangle.hashes);
        let mut pieces: Vec<_> =
            layers.flat_map(|layer| scan_layer(layer, interval, direction).take(count)).collect();
        let get_part = |piece: &&Piece<V>| piece.rectangle.interval.intersect(interval);
        match direction {
            Direction::Forward => pieces.sort_by_cached_key(|piece| get_part(piece).start),
            Direction::Reverse => {
                pieces.sort_by_cached_key(|piece| get_part(piece).end.map(std::cmp::Reverse));
            }
        }
        pieces.truncate(count);
        pieces
    }

    /// Returns the first piece with all hashes that a scan of `interval` in `direction` meets.
    pub fn find_first_unpartitioned(
        &self,
        interval: &KeyInterval,
        direction: Direction,
    ) -> Option<&Piece<V>> {
        scan_layer(self.layers.get(&HashInterval::ALL)?, interval, direction).next()
    }

    /// Returns the piece in which a scan of `rectangle` in `direction` begins, at its lowest hash.
    pub fn find_leading(&self, rectangle: &Rectangle, direction: Direction) -> Option<&Piece<V>> {
        let interval = &rectangle.interval;
        let layers = self.find_layers(rectangle.hashes.with_depth(HashInterval::MAX_DEPTH));
        let mut pieces = layers.filter_map(|layer| scan_layer(layer, interval, direction).next());
        pieces.find(|piece| {
            interval.get_remainder(&piece.rectangle.interval, direction.reverse()).is_none()
        })
    }

    /// Assigns `value` to `rectangle`, and trims the pieces that it overlaps.
    pub fn insert(&mut self, rectangle: Rectangle, value: V)
    where
        V: Clone,
    {
        for piece in self.find_overlapping(&rectangle).cloned().collect::<Vec<_>>() {
            self.remove(&piece.rectangle);
            for remainder in piece.rectangle.subtract(&rectangle) {
                self.insert_disjoint(remainder, piece.value.clone());
            }
        }
        self.insert_disjoint(rectangle, value);
    }

    /// Adds a piece that overlaps no other.
    pub fn insert_disjoint(&mut self, rectangle: Rectangle, value: V) {
        let layer = self.layers.entry(rectangle.hashes).or_default();
        layer.insert(rectangle.interval.start.clone(), Piece { rectangle, value });
    }
}

impl<V: AsRef<Descriptor>> RangeMap<V> {
    /// Returns the parts of `descriptor` for which neither it nor a newer one is known.
    pub fn find_outdated_parts(&self, descriptor: &Descriptor) -> Vec<Rectangle> {
        let rectangle = descriptor.get_rectangle();
        let pieces = self.find_overlapping(&rectangle);
        let current = pieces.filter(|piece| piece.value.as_ref().epoch >= descriptor.epoch);
        rectangle.subtract_all(current.map(|piece| &piece.rectangle))
    }
}
