//! Scripted runs of the production peer. Each asserts that it reached its situation, and then the
//! outcome. The history and the descriptors are checked as in every run.

#![cfg(test)]

mod abandoned_writes;
mod access;
mod bulk_load;
mod checks;
mod clearing;
mod closed_losses;
mod damage;
mod damage_reports;
mod degraded_scans;
mod failed_designs;
mod failed_disks;
mod failure_detection;
mod faults;
mod fixture;
mod full_holders;
mod guarded_writes;
mod holder_search;
mod hotspots;
mod interrupted_sync;
mod listing;
mod long_keys;
mod long_transfers;
mod loss_evidence;
mod needless_gaps;
mod overload;
mod peer_checks;
mod placement;
mod purge_and_merge;
mod read_ahead;
mod read_cache;
mod rejoining;
mod remainder;
mod repair;
mod repair_evidence;
mod repair_progress;
mod replacement_deadlines;
mod restores;
mod return_cost;
mod ring;
mod scrub;
mod spare_holder;
mod spare_recovery;
mod spares;
mod stale_answers;
mod stale_descriptors;
mod stranded_entries;
mod stuck_placement;
mod unknown_ranges;
mod unreferenced_fragments;
mod witnesses;
mod write_progress;
mod write_queue;
mod zones;
