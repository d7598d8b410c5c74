//! A holder's durable regions: adoption, the fence and votes, as the peer performs them.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Rectangle,
    paxos::Acceptor,
    range_map::RangeMap,
    region::{Region, SyncedMark},
};

/// Disjoint regions. Unlike a [`RangeMap`], it can be hashed and compared.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Disk(Vec<(Rectangle, Region)>);

impl Disk {
    /// Returns the disk of a synced holder of each of `descriptors`.
    pub fn new_synced(descriptors: &[Arc<Descriptor>]) -> Disk {
        let create_region = |descriptor: &Arc<Descriptor>| {
            let region = Region {
                has_only_copies: false,
                descriptor: descriptor.clone(),
                synced_mark: Some(SyncedMark::new(descriptor, 0)),
                acceptor: Acceptor::default(),
                is_restored: false,
                partial_marks: Vec::new(),
                complete_epoch: 0,
            };
            (descriptor.get_rectangle(), region)
        };
        Disk(descriptors.iter().map(create_region).collect())
    }

    /// Flags every region, as a peer does that finds its disk restored.
    pub fn flag_regions(&mut self) {
        self.0.iter_mut().for_each(|(_, region)| region.is_restored = true);
    }

    /// Returns the region of `descriptor`, or of the remainder that is left of it.
    pub fn find_remainder(&self, descriptor: &Descriptor) -> Option<&Region> {
        let mut regions = self.0.iter().map(|(_, region)| region);
        regions.find(|region| region.descriptor.get_id() == descriptor.get_id())
    }

    /// Gives `descriptor` the keys for which no newer one is known.
    pub fn adopt_descriptor(&mut self, descriptor: &Arc<Descriptor>) {
        let mut regions = RangeMap::default();
        self.0.drain(..).for_each(|(rectangle, region)| regions.insert(rectangle, region));
        for rectangle in regions.find_outdated_parts(descriptor) {
            let predecessors =
                regions.find_overlapping(&rectangle).map(|piece| (&piece.rectangle, &piece.value));
            let region = Region::adopt_descriptor(descriptor.clone(), &rectangle, predecessors);
            regions.insert(rectangle, region);
        }
        self.0 =
            regions.iter().map(|piece| (piece.rectangle.clone(), piece.value.clone())).collect();
    }

    /// The fence: returns the region of `descriptor`, unless any of its keys has a newer one.
    pub fn find_region(&mut self, descriptor: &Descriptor) -> Option<&mut Region> {
        let is_current = |(rectangle, region): &&mut (Rectangle, Region)| {
            *rectangle == descriptor.get_rectangle()
                && region.descriptor.get_id() == descriptor.get_id()
        };
        self.0.iter_mut().find(is_current).map(|(_, region)| region)
    }

    /// Returns true if some key of `descriptor` has a newer one.
    pub fn is_superseded(&self, descriptor: &Descriptor) -> bool {
        self.0.iter().any(|(rectangle, region)| {
            rectangle.overlaps(&descriptor.get_rectangle())
                && region.descriptor.epoch > descriptor.epoch
        })
    }

    /// Returns true if some key of `descriptor` has been declared lost since.
    pub fn has_higher_generation(&self, descriptor: &Descriptor) -> bool {
        self.0.iter().any(|(rectangle, region)| {
            rectangle.overlaps(&descriptor.get_rectangle())
                && region.descriptor.get_generation() > descriptor.get_generation()
        })
    }

    /// Iterates over the regions that overlap `rectangle`.
    pub fn find_overlapping(&mut self, rectangle: &Rectangle) -> impl Iterator<Item = &mut Region> {
        self.0.iter_mut().filter(|(keys, _)| keys.overlaps(rectangle)).map(|(_, region)| region)
    }

    /// Forgets the region of `rectangle`, with its fence.
    pub fn remove_region(&mut self, rectangle: &Rectangle) {
        self.0.retain(|(keys, _)| keys != rectangle);
    }

    /// Returns true if a region is narrower than its descriptor, and so neither serves nor votes.
    pub fn has_partial_region(&self) -> bool {
        self.0.iter().any(|(rectangle, region)| *rectangle != region.descriptor.get_rectangle())
    }
}
