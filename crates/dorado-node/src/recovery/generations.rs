//! Chooses the generations for the disjoint ranges of one proposal.

use std::sync::Arc;

use dorado_core::Descriptor;

use crate::{RequestError, ring::Ring};

/// A higher minimum is a Unix time. The ranges then share it, so that generations do not run ahead of
/// the clock. Up to this one, each range gets a generation of its own.
const MAX_SEQUENTIAL_GENERATION: u32 = u16::MAX as u32;

pub(super) struct Generations {
    minimum: u32,
}

impl Generations {
    /// Raises a `minimum` that is a Unix time to the time of the peers, because the operator's clock may
    /// be behind.
    pub async fn from_clocks(ring: &Arc<Ring>, minimum: u32) -> Result<Generations, RequestError> {
        if minimum <= MAX_SEQUENTIAL_GENERATION {
            return Ok(Generations { minimum: minimum.max(1) });
        }
        let Some(time) = ring.read_median_time().await else { return Ok(Generations { minimum }) };
        Ok(Generations { minimum: minimum.max(time) })
    }

    /// Returns the generation for the next range, which is above that of its `replaced` descriptor.
    pub fn take_next(&mut self, replaced: Option<&Descriptor>) -> Result<u32, RequestError> {
        let generation = (replaced.map_or(0, Descriptor::get_generation).checked_add(1))
            .map(|generation| generation.max(self.minimum))
            .filter(|&next| replaced.is_none_or(|replaced| replaced.precedes_generation(next)))
            .ok_or_else(|| RequestError::Rejected("no generation is left".into()))?;
        if generation <= MAX_SEQUENTIAL_GENERATION {
            self.minimum = generation + 1;
        }
        Ok(generation)
    }
}
