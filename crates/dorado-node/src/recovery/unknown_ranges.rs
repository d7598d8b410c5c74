//! Finds the keys whose descriptor is lost together with their holders, so that they can be declared.

use dorado_core::{HashInterval, Key, KeyInterval, Rectangle, coverage::MissingInterval};
use futures::{StreamExt, TryStreamExt, stream};

use super::Recovery;
use crate::RequestError;

const CONCURRENT_GAP_COUNT: usize = 8;

impl Recovery {
    /// Returns the keys around `key` for which no reachable peer has a descriptor.
    pub(super) async fn find_unknown_range(
        &self,
        key: &Key,
    ) -> Result<Option<Rectangle>, RequestError> {
        let gaps = self.ring.get_directory().list_gaps(&Rectangle::default());
        let Some(gap) = gaps.into_iter().find(|gap| gap.contains_key(key)) else { return Ok(None) };
        self.confirm_gap(gap, &Rectangle::from_key(key)).await
    }

    /// Returns disjoint parts of `intervals` for which no reachable peer has a descriptor. It leaves in
    /// `intervals` those for which it found one, because their ranges have not been surveyed.
    pub(super) async fn take_unknown_ranges(
        &self,
        intervals: &mut Vec<MissingInterval>,
    ) -> Result<Vec<Rectangle>, RequestError> {
        let list_gaps = |missing: &MissingInterval| {
            self.ring.get_directory().list_gaps(&missing.interval.clone().into())
        };
        let gaps_by_interval: Vec<_> = intervals.iter().map(list_gaps).collect();
        let mut gaps = Vec::new();
        for gap in gaps_by_interval.iter().flatten() {
            gaps.extend(gap.subtract_all(&gaps));
        }
        let confirm_gap = async |gap: Rectangle| {
            let anchor = Rectangle {
                interval: KeyInterval::from_key(&gap.interval.start),
                hashes: gap.hashes.with_depth(HashInterval::MAX_DEPTH),
            };
            self.confirm_gap(gap, &anchor).await
        };
        let confirmations: Vec<_> = gaps.into_iter().map(confirm_gap).collect();
        let confirmations = stream::iter(confirmations).buffered(CONCURRENT_GAP_COUNT);
        let confirmed: Vec<_> =
            confirmations.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        let mut is_confirmed = gaps_by_interval.iter().map(|gaps| {
            !gaps.is_empty() && gaps.iter().all(|gap| gap.subtract_all(&confirmed).is_empty())
        });
        intervals.retain(|_| is_confirmed.next() == Some(false));
        Ok(confirmed)
    }
}
