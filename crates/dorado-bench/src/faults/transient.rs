//! Draws faults that end by themselves: kills with a restart, pauses and partitions.

use std::{ops::Range, time::Duration};

use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};

use super::schedule::{Fault, Replacement, Schedule, ScheduledFault};

/// A peer is down for up to this long, so that some faults end before the failure timeout and some
/// after it.
const MAX_DOWNTIME: Duration = Duration::from_secs(8);
/// The duration of a partition. The next one follows after up to the longest.
const PARTITION_DURATIONS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(10);
/// Ranges keep their quorums without a side of this size, and may lose them on both larger ones.
const SMALL_SIDE_PEER_COUNT: usize = 3;
/// Faults start for this long between two quiet periods.
const FAULT_PERIOD: Duration = Duration::from_secs(30);

/// The parameters of transient faults.
pub struct TransientFaults {
    /// The peers, whose indexes start at 0.
    pub peer_count: usize,
    /// The peers that are killed or paused at one time.
    pub down_peer_count: usize,
    /// True to also partition the peers.
    pub has_partitions: bool,
    /// The time without new faults after each [`FAULT_PERIOD`].
    pub quiet_period: Duration,
    /// The time after which no fault starts.
    pub duration: Duration,
}

impl TransientFaults {
    /// Returns one sequence for each peer that is down at one time, and one of partitions.
    pub fn generate_schedule(&self, random: &mut StdRng) -> Schedule {
        let mut sequences = Vec::new();
        for sequence_index in 0..self.down_peer_count {
            sequences.push(self.draw_sequence(|| self.draw_process_fault(sequence_index, random)));
        }
        if self.has_partitions {
            sequences.push(self.draw_sequence(|| self.draw_partition(random)));
        }
        Schedule { sequences }
    }

    /// `draw_fault` returns a fault and the time from its start to that of the next.
    fn draw_sequence(
        &self,
        mut draw_fault: impl FnMut() -> (Fault, Duration),
    ) -> Vec<ScheduledFault> {
        let mut sequence = Vec::new();
        let mut period_start = Duration::ZERO;
        while period_start < self.duration {
            let period_end = self.duration.min(period_start + FAULT_PERIOD);
            let mut time = period_start;
            while time < period_end {
                let (fault, interval) = draw_fault();
                sequence.push(ScheduledFault { start_period: time..period_end, fault });
                time += interval;
            }
            period_start += FAULT_PERIOD + self.quiet_period;
        }
        sequence
    }

    /// Each sequence has its own share of the peers, so that two never choose the same one.
    fn draw_process_fault(&self, sequence_index: usize, random: &mut StdRng) -> (Fault, Duration) {
        let own_peers = (sequence_index..self.peer_count).step_by(self.down_peer_count);
        let peer_index = own_peers.choose(random).expect("there are more peers than sequences");
        let duration = MAX_DOWNTIME.mul_f64(random.random());
        let fault = if random.random() {
            let replacement = Replacement::Restart { delay: duration };
            Fault::Departure { peer_index, is_silent: false, replacement }
        } else {
            Fault::Pause { peer_index, duration }
        };
        (fault, duration)
    }

    fn draw_partition(&self, random: &mut StdRng) -> (Fault, Duration) {
        let mut senders: Vec<usize> = (0..self.peer_count).collect();
        senders.shuffle(random);
        let max_size = if random.random() { SMALL_SIDE_PEER_COUNT } else { self.peer_count / 2 };
        let mut receivers = senders.split_off(random.random_range(1..=max_size));
        if random.random() {
            std::mem::swap(&mut senders, &mut receivers);
        }
        let duration = random.random_range(PARTITION_DURATIONS);
        let interval = duration + PARTITION_DURATIONS.end.mul_f64(random.random());
        (Fault::Partition { senders, receivers, is_two_way: random.random(), duration }, interval)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sequences_have_distinct_peers_and_start_no_fault_in_a_quiet_period() {
        let faults = TransientFaults {
            peer_count: 20,
            down_peer_count: 2,
            has_partitions: true,
            quiet_period: Duration::from_secs(20),
            duration: Duration::from_secs(500),
        };
        let schedule = faults.generate_schedule(&mut StdRng::seed_from_u64(1));
        assert_eq!(schedule.sequences.len(), 3);
        for (sequence_index, sequence) in schedule.sequences.iter().enumerate() {
            assert!(sequence.len() >= 20, "{} faults", sequence.len());
            for ScheduledFault { start_period, fault } in sequence {
                let cycle_start_s = start_period.start.as_secs() / 50 * 50;
                assert!(!start_period.is_empty());
                assert_eq!(start_period.end, Duration::from_secs(cycle_start_s + 30));
                match fault {
                    Fault::Departure { peer_index, .. } | Fault::Pause { peer_index, .. } => {
                        assert_eq!(peer_index % 2, sequence_index);
                    }
                    Fault::Partition { senders, receivers, .. } => {
                        assert_eq!(senders.len() + receivers.len(), 20);
                    }
                }
            }
        }
    }
}
