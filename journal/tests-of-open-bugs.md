# Tests for open bugs that had none

Eight known issues had been seen on real peers or found by reading, and no test showed them. Each now has one that asserts the right behaviour and is expected to fail.
No fix was tried here. All figures are **simulated**, and those of the scenarios cover seeds 0 to 19.

| Bug | Test | What it shows |
| --- | --- | --- |
| [A base outlasts a put and its clear](bug-base-survives-put-and-delete.md) | `base_above_the_floor_ends_with_a_late_put_that_is_cleared` | A put with the old base takes effect, and the check of the history reports it. One holder stays unsynced, which postpones the seal. |
| [A storm on starved CPUs](bug-storm-during-fill-loses-values.md) | `storm_on_starved_cpus_leaves_the_range_readable` | With 100 ms for each poll, none of 10 holders that depart 4 s apart is replaced, and the range loses its quorum. On fast CPUs every value stays readable. |
| [Quarantined files fill a store](bug-quarantine-never-ends.md) | `store_of_mostly_unreadable_files_repairs` | With a limit of 1.7 times its slot, the holder still lacks 56 to 58 of 100 fragments after 20 minutes. With 4 times, it repairs all. |
| [Goodput on saturated CPUs](cpu-overload.md) | `saturated_cpus_keep_half_of_their_peak_goodput` | All 80 puts of 10 s succeed at 8 a second, but only 0 to 32 at 128 a second. |
| [Random turns at one coordinator](design-writer-rounds.md) | `conditional_writers_of_one_peer_win_in_turn` | One of 16 clients loses 87 to 168 times in a row. The test allows 32. |
| [The start of a crowd](crowd-forwarders.md) | `first_scans_of_a_sudden_crowd_end_within_two_seconds` | 0.4 s of 425 scans/s among 200 peers have a p99 of 3.4 to 3.9 s, in three seeds. The test allows 2 s. |
| [Moves count as a repair backlog](bug-repair-backlog-grows-without-failures.md) | `slow_move_causes_no_repair_backlog` | All 50 fragments of a moving slot count as missing, although no peer has failed. |
| [Late moves](bug-endless-moves-among-full-peers.md) | `no_slot_moves_two_minutes_after_a_bulk_load_on_slow_disks` | Among 80 peers with commits of 0.7 s, 9 to 91 slots move from 2 to 5 minutes after the load. |

## What did not show them

- **The strict form of `bulk_load_on_slow_disks_fills_small_peers_and_its_moves_end`** had failed in only 2 of 20 seeds, so it cannot be an expected failure.
  In single runs, late moves needed both slow disks and many peers. There were none among 40 to 150 peers with fast disks, or among 40 with slow ones. In one trace, their reasons were load and position.
- **Polls of 10 to 30 ms** lost no range in that storm, and neither did 50 ms with departures 6 s apart, in one seed each.

## Limits

- The storm shows a lost quorum, and not a value with 9 fragments.
- The simulator derives no contention from the time of its polls, so the test of the goodput does not cover the coordinators' refusals for the CPU.
- The memory of 1,000 slots or 200,000 long keys still has no test. The simulator does not measure the memory of one peer.
