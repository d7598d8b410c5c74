//! Every interval of a peer that depends on the failure timeout. Only those for witnesses affect
//! safety, and only after a rollback of devices.

use std::time::Duration;

use crate::{gossip::TICKS_PER_TIMEOUT, hot_lookup::ROUNDS_PER_TIMEOUT};

/// Declares each interval once, with its documentation and its value.
macro_rules! define_timing {
    ($timeout:ident => $($(#[$doc:meta])+ $name:ident: $value:expr,)*) => {
        /// The intervals of one peer.
        #[derive(Clone, Debug)]
        pub struct Timing {
            $($(#[$doc])+ pub $name: Duration,)*
        }

        impl Timing {
            /// Derives every interval from the failure timeout.
            pub fn new($timeout: Duration) -> Timing {
                Timing { $($name: $value,)* }
            }
        }
    };
}

define_timing!(timeout =>
    /// How long a lone holder is unreachable before it is replaced, and the timeout of a control call.
    failure_timeout: timeout,

    // Calls and rounds.
    /// The timeout of a call whose answer is optional, such as a probe.
    optional_call_timeout: timeout / 3,
    /// How long a maintenance job may lack progress. It outlasts the transport's wait for a silent peer.
    maintenance_timeout: timeout * 10,
    /// The longest delay between two attempts of a call or a lookup.
    max_retry_delay: timeout / 3,
    /// How often a round without a quorum checks whether its descriptor is stale.
    stall_interval: timeout / 6,
    /// The age from which a write asks a holder again before it counts that holder as durable.
    max_answer_age: timeout / 6,
    /// The delay before a fenced holder is asked again. Another holder's redirect usually comes first.
    fenced_retry_delay: timeout / 6,
    /// The delay before an overloaded holder is asked again.
    overloaded_retry_delay: timeout / 6,
    /// The shortest time that a poll of all holders waits for the suspected ones.
    min_suspect_wait: timeout / 30,
    /// The longest time that it waits for them.
    max_suspect_wait: timeout / 6,
    /// The longest time that a read waits for a slow source before it asks another.
    max_hedge_delay: timeout / 3,
    /// How long no response comes through a proxy before a waiting call pings its destination.
    forwarding_ping_interval: timeout / 12,
    /// How much longer the calls wait before they dial. It is also the timeout for a destination's key.
    forwarding_timeout: timeout / 6,
    /// The time in which the calls that are forwarded to one peer may cost as much as a dial.
    forwarding_period: timeout * 20,

    // The health of other peers.
    /// How long reads rank a peer last after it was silent throughout a read.
    avoidance_duration: timeout / 3,
    /// How long calls to a peer fail before its death is gossiped.
    death_report_delay: timeout / 20,
    /// The same, if no other peer answers either.
    isolated_death_report_delay: timeout * 3,
    /// The time after which the transport has normally failed a call to a silent peer.
    silence_detection_time: timeout * 2,
    /// How long a failure that does not recur is remembered.
    failure_retention: timeout * 5,
    /// How long an answer is remembered.
    answer_retention: timeout * 2,
    /// The lag of a peer's timers beyond which its timeouts grow in proportion.
    max_ordinary_lag: timeout / 20,
    /// How long a late answer extends the timeouts for its peer. It exceeds the time between two surveys.
    late_answer_retention: timeout * 60,
    /// The longest time that a range waits for a lone failed holder to return.
    max_return_grace: timeout * 100,

    // The ring.
    /// The time between two rounds of gossip.
    gossip_interval: timeout / TICKS_PER_TIMEOUT,
    /// How often a peer without an address checks for one.
    address_check_interval: timeout / 24,
    /// How long a lookup waits before it asks more peers.
    lookup_hedge_delay: timeout / 8,
    /// The first interval between two searches for the successor of a descriptor.
    min_refresh_interval: timeout / 8,
    /// The interval up to which it doubles.
    max_refresh_interval: timeout * 2,
    /// The shortest time between two positions that a peer sends to one of its witnesses.
    witness_update_interval: timeout * 2,
    /// How often a peer saves the positions that it has seen.
    witness_save_interval: timeout,
    /// How long a restarted peer waits for one or two silent witnesses before it stands in.
    min_witness_timeout: timeout * 3,
    /// How long it waits for more of them. If too many are missing, it then counts as restored.
    max_witness_timeout: timeout * 10,
    /// How long a stopped neighbour stays a witness, if no live one takes its place.
    witness_retention: timeout * 100,
    /// How long a flagged process waits before Sync, for the ring to reveal a running original.
    duplicate_timeout: timeout * 2,

    // The totals of the network.
    /// How long they are shared before they are collected again.
    max_census_age: timeout * 3,
    /// How long their collection waits for silent peers.
    census_timeout: timeout * 8,
    /// How much sooner each level of the collection gives up, so that its reply arrives in time.
    census_reply_margin: timeout / 12,
    /// How long a peer waits for them from another, which may have to collect them first.
    census_source_timeout: timeout * 10,
    /// The time between two samples of the growth of a peer's slots.
    growth_sample_interval: timeout * 20,

    // Admission.
    /// How long a writer may use a grant, and a holder a measurement of its space.
    admission_lifetime: timeout / 3,
    /// The delay before a writer that was not admitted asks again.
    admission_retry_delay: timeout / 6,
    /// The time in which a holder should be able to send its backlog to its spares.
    backlog_period: timeout * 2,
    /// A holder tells its writers to slow down once its uplink needs this long for their last fragments.
    overrun_period: timeout / 3,
    /// It does the same once its uplink needs this long for its backlog.
    max_backlog_period: timeout * 3,
    /// How long a write that reaches no spare counts in the backlog.
    backlog_lifetime: timeout * 20,

    // The holder.
    /// The period of the meter of client traffic.
    traffic_period: timeout / 3,
    /// How long a hot slot that is about to move to a peer counts among its hot slots.
    reservation_lifetime: timeout,
    /// How long another move counts in the loads of its two peers, unless it takes effect or is cancelled.
    move_reservation_lifetime: timeout * 10,
    /// How long a holder counts as full after it has refused a client's fragments. It exceeds the
    /// longest time between two surveys.
    space_refusal_lifetime: timeout * 60,
    /// The longest pause after the scrub has read a table or a batch of fragments.
    scrub_pause: timeout / 60,
    /// The delay of the first scrub after a salvage, in which the regions are adopted again.
    scrub_delay_after_loss: timeout * 4,
    /// How long a store with read errors is retried before its salvage.
    read_error_timeout: timeout * 200,
    /// The longest time between two reads of a quarantined file.
    max_quarantine_check_interval: timeout * 100,
    /// The first delay before a failed store is opened again.
    min_reopen_delay: timeout / 3,
    /// The delay up to which it grows.
    max_reopen_delay: timeout * 8,
    /// The same for a store that fails after each reopening. It outlasts a takeover of the leadership
    /// and the timeout of an unresponsive holder.
    max_repeated_reopen_delay: timeout * 12,
    /// How long a reopened store must run for its earlier failures to be forgotten.
    store_failure_retention: timeout * 20,
    /// The time between two checks of the disk.
    disk_check_interval: timeout * 2,
    /// How long one sync or one read of a check may take before the disk counts as hung.
    disk_timeout: timeout * 2,
    /// How long a check may wait for a commit in all, while syncs keep ending.
    commit_timeout: timeout * 20,

    // The coordinator.
    /// How long a credential's proof goes with every request, because those may overtake the first.
    proof_period: timeout / 10,
    /// When a holder is sent the proof again. It may have lost it, and a write does not wait for
    /// the slowest holders to say so.
    proof_repeat_interval: timeout * 20,
    /// How often a waiting write asks for the descriptor of a partition that is moving.
    hot_lookup_interval: timeout / ROUNDS_PER_TIMEOUT,
    /// The longest mean time that a proposer waits for one that it competes with.
    ballot_retry_delay: timeout / 8,
    /// How often a long store round tells the holders to keep its fragments.
    store_keepalive_interval: timeout,
    /// How long they keep them after that.
    store_keepalive_timeout: timeout * 4,
    /// How long they keep those of a large group without being told.
    large_group_timeout: timeout * 30,
    /// How long a peer offers a signed descriptor. It outlasts the calls that carry the offer.
    offer_duration: timeout * 2,
    /// How often the closing of a loss asks whether the ranges have decided it.
    closure_poll_interval: timeout / 12,
    /// How long a declaration or a merge of archives waits for full peers to free space.
    recovery_space_timeout: timeout * 20,
    /// How often a peer tells the holders of a range that it has an archive of it.
    archive_registration_interval: timeout * 20,
    /// How often a peer with archived fragments looks for the other peers that have some.
    archive_survey_interval: timeout * 3,

    // Surveys and leadership.
    /// When a follower expects the first survey of an epoch at the latest.
    first_survey_deadline: timeout * 2,
    /// The shortest time between two surveys by one holder.
    min_survey_interval: timeout / 12,
    /// The time until the next survey after a proposal or a change of the range's health.
    follow_up_survey_delay: timeout / 6,
    /// The amount by which the survey interval of a degraded range grows while nothing changes.
    degraded_survey_step: timeout / 3,
    /// How long the first follower waits for an overdue survey before it leads.
    takeover_delay: timeout * 3 / 2,
    /// How much longer each further follower waits.
    takeover_step: timeout / 6,
    /// How long a follower waits before it tells the leader of a failure.
    reminder_delay: timeout / 6,

    // Reconfiguration.
    /// When a holder is replaced that is connected but answers no survey, as after a disk failure.
    unresponsive_holder_timeout: timeout * 6,
    /// How long a holder may take for Sync before it is replaced.
    unsynced_holder_timeout: timeout * 20,
    /// The time between two surveys from which the first says nothing about a holder's failure.
    max_survey_gap: timeout * 15,
    /// The age of an epoch at which the writes of the one before have ended.
    mature_epoch_age: timeout,
    /// The age from which a healthy range ends an epoch only to raise its cutoffs.
    expiry_epoch_age: timeout * 5,
    /// The age from which an epoch ends only for a holder's new address, if every peer knows every other.
    address_epoch_age: timeout * 100,
    /// The longest time by which a late commit postpones the seal of a purge.
    max_seal_delay: timeout * 20,
    /// How long a range counts as written after a client's fragments have arrived.
    recent_write_period: timeout * 15,
    /// The time without a move after which a range stops spreading.
    spreading_timeout: timeout * 2,
    /// How often a spreading range asks its new holder whether it is synced.
    sync_poll_interval: timeout / 60,
    /// The timeout of a request to merge, including its lookup.
    merge_request_timeout: timeout / 2,
    /// How long a range keeps its holders after it has granted such a request.
    merge_request_lifetime: timeout * 6,
    /// How long a range does not try to merge after an alignment has failed.
    merge_cooldown: timeout * 20,

    // Spares.
    /// How often a holder sends its changed rows to its spares, and a peer checks their space.
    spare_update_interval: timeout * 2,
    /// How often a holder without changed rows checks its spares.
    spare_check_interval: timeout * 40,
    /// How long a spare hears nothing from its holder before it looks for a newer descriptor.
    spare_contact_timeout: timeout * 80,
    /// How long a spare may fail before it is delisted. One that returns by then needs no new copy.
    spare_grace: timeout * 20,
    /// How long a returning peer asks to become a spare before it hands off its copy.
    spare_offer_duration: timeout * 6,

    // Sync, repair and garbage collection.
    /// How long a page of Sync may lack progress.
    sync_timeout: timeout * 3,
    /// The time between two passes of anti-entropy. A busy range always looks divergent.
    anti_entropy_interval: timeout * 4,
    /// The time between two repair passes of a complete slot, and the step by which it grows.
    repair_interval: timeout,
    /// The longest delay after a repair or a handoff that could not finish, or a Sync that lacked space.
    max_repair_delay: timeout * 4,
    /// The shortest wait for a batch from a slot's earlier holder, before idle holders rebuild the slot.
    min_copy_timeout: timeout * 5,
    /// The shortest wait for another holder's next delivery of rebuilt fragments.
    min_delivery_wait: timeout / 2,
    /// The longest wait for it.
    max_delivery_wait: timeout * 10,
    /// How often a holder checks for such a delivery.
    delivery_poll_interval: timeout / 24,
    /// The delay before a former holder first tries to hand off its fragments.
    min_handoff_delay: timeout / 6,
    /// How often a suspended job observes its range.
    suspension_poll_interval: timeout * 4,
    /// When a job that lacked space first resumes without an observed change. It doubles each time.
    min_suspension: timeout * 16,
    /// When a suspended job resumes in any case, because two changes can cancel out.
    max_suspension: timeout * 400,
    /// The age of an epoch after which a slot may move to a peer that has little more space than it needs.
    stalled_repair_delay: timeout * 30,
    /// The time between two passes of garbage collection.
    garbage_interval: timeout * 2,
    /// The age of an epoch up to which garbage collection does not end it during a slow write.
    max_garbage_delay: timeout * 100,
    /// The longest delay between two searches for the descriptors of rows without a region.
    max_orphan_search_delay: timeout * 64,
);
