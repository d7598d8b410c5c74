//! One direction of every peer's link, served in time steps.
//!
//! As in the transport, the highest class with data is served first, and each lower class is
//! guaranteed a share. Foreground traffic is a constant rate. Control traffic is neglected.

use std::collections::VecDeque;

use dorado_core::repair_policy::Risk;
use slotmap::SlotMap;

use crate::{
    Config,
    batch::{Batch, BatchKey, Stage},
};

/// The index of a traffic class below foreground: a risk, or [`REBALANCE_CLASS`].
pub type Class = usize;
pub const REBALANCE_CLASS: Class = Risk::ALL.len();
pub const CLASS_COUNT: usize = REBALANCE_CLASS + 1;

/// The transport gives critical repair one byte for 2 bytes of the others, and rebalancing for 32.
const CRITICAL_SHARE: f64 = 1.0 / 3.0;
const REBALANCE_SHARE: f64 = 1.0 / 33.0;

/// A batch, the stage of it that the transfer belongs to, and the remaining bytes.
type Queue = VecDeque<(BatchKey, Stage, f32)>;

pub struct Links {
    queues: Vec<[Queue; CLASS_COUNT]>,
    /// Kept apart from the queues, so that idle links cost one byte of memory traffic per step.
    is_busy: Vec<bool>,
    step_bytes: f32,
    guaranteed_step_bytes: [f32; CLASS_COUNT],
    promotes_highest_class: bool,
    /// What foreground traffic takes of each link in a step.
    pub foreground_step_bytes: Vec<f32>,
    pub sent_bytes: [f64; CLASS_COUNT],
}

impl Links {
    pub fn new(link_count: usize, mbit_s: f64, config: &Config) -> Links {
        let (step_bytes, repair_share) = (mbit_s * 125e3 * config.step_s, config.guaranteed_share);
        let shares = [CRITICAL_SHARE, repair_share, repair_share, repair_share, REBALANCE_SHARE];
        Links {
            queues: vec![Default::default(); link_count],
            is_busy: vec![false; link_count],
            step_bytes: step_bytes as f32,
            promotes_highest_class: config.promotes_highest_class,
            guaranteed_step_bytes: shares.map(|share| (share * step_bytes) as f32),
            foreground_step_bytes: vec![0.0; link_count],
            sent_bytes: [0.0; CLASS_COUNT],
        }
    }

    pub fn get_foreground_share(&self, peer: usize) -> f64 {
        f64::from(self.foreground_step_bytes[peer] / self.step_bytes)
    }

    pub fn count_repair_transfers(&self, peer: usize) -> usize {
        self.queues[peer][..REBALANCE_CLASS].iter().map(Queue::len).sum()
    }

    pub fn push_transfer(
        &mut self,
        peer: usize,
        class: Class,
        batch: BatchKey,
        stage: Stage,
        bytes: f32,
    ) {
        self.queues[peer][class].push_back((batch, stage, bytes));
        self.is_busy[peer] = true;
    }

    /// Removes the transfers of a departed peer, and returns their batches.
    pub fn take_transfers(&mut self, peer: usize) -> Vec<(BatchKey, Stage)> {
        self.queues[peer]
            .iter_mut()
            .flat_map(|queue| queue.drain(..))
            .map(|(key, stage, _)| (key, stage))
            .collect()
    }

    /// Serves every link for one step, and adds the batches without a transfer left to `finished`.
    pub fn serve_step(
        &mut self,
        batches: &mut SlotMap<BatchKey, Batch>,
        finished: &mut Vec<BatchKey>,
    ) {
        for (peer, is_busy) in self.is_busy.iter_mut().enumerate().filter(|(_, busy)| **busy) {
            let queues = &mut self.queues[peer];
            let mut remaining_bytes = self.step_bytes - self.foreground_step_bytes[peer];
            let highest = queues[..REBALANCE_CLASS].iter().position(|queue| !queue.is_empty());
            let promoted = highest.filter(|_| self.promotes_highest_class);
            for is_guaranteed in [true, false] {
                for (class, queue) in queues.iter_mut().enumerate() {
                    let budget_bytes = match is_guaranteed {
                        true if promoted == Some(class) => {
                            self.guaranteed_step_bytes[Risk::Critical as Class]
                        }
                        true => self.guaranteed_step_bytes[class],
                        false => remaining_bytes,
                    };
                    if !queue.is_empty() && budget_bytes > 0.0 {
                        let sent_bytes = serve_queue(queue, budget_bytes, batches, finished);
                        self.sent_bytes[class] += f64::from(sent_bytes);
                        remaining_bytes -= sent_bytes;
                    }
                }
            }
            *is_busy = queues.iter().any(|queue| !queue.is_empty());
        }
    }
}

/// Returns the bytes sent, at most `budget_bytes`. Transfers that nothing waits for are dropped.
fn serve_queue(
    queue: &mut Queue,
    budget_bytes: f32,
    batches: &mut SlotMap<BatchKey, Batch>,
    finished: &mut Vec<BatchKey>,
) -> f32 {
    let mut remaining_bytes = budget_bytes;
    while let Some((key, stage, bytes)) = queue.front_mut() {
        if let Some(batch) = batches.get_mut(*key).filter(|batch| batch.is_waiting_for(*stage)) {
            if *bytes > remaining_bytes {
                *bytes -= remaining_bytes;
                return budget_bytes;
            }
            remaining_bytes -= *bytes;
            finished.extend(batch.finish_transfer().then_some(*key));
        }
        queue.pop_front();
    }
    budget_bytes - remaining_bytes
}
