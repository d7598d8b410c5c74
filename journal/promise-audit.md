# The promises, checked against records of real clusters

An independent tester (a model), who wrote none of the code, listed the promises, recorded requests under load and faults, and checked
the records. The tools are reproduction scripts outside the repository. The runs at b6819204 found three bugs. All counts below are
from bd50a4c8, after their fixes, unless they name another commit. The machine was shared, so none of this is a timing.

## Promises and checks

| Promise | A record violates it if |
| --- | --- |
| Durable writes, and refusal | A write is acknowledged with under 12 fragments, or with more than its peer could reach. An acknowledged value is unreadable after the faults. |
| Each key is linearizable | A read is older, or a write not newer, than a version that was revealed before it began. A value is not its version's, or a 404 has no delete. |
| Complete scans | A key outside `missing` fails that check, or the order, the bounds or the summary are wrong. |
| A 4xx or `overloaded` writes nothing | Such a value is ever read. |
| Conditional writes | A write is not the immediate successor of the state that it names, or a 412 names a stale state. |
| Uploads | An acknowledged reading is absent, or stored twice. |
| Statistics, latest readings and stations | An answer fits no state that its keys had during the request. A field is 2 to the power of the minute, so a mean identifies the readings of its hour. |
| Mirror | After exit code 0, a row of three stations fits no state of its key during the run. |
| Retention | A reading is absent or refused before its period has passed, is absent without `expired_before`, returns, or stays far too long. |
| Station limits | A station writes over twice its rate in one period, after its credential has expired, or outside its scope. |
| Archives | A key fails any check above because its range was declared lost and then closed with all old holders back. |

The checker detects 32 of 32 mutations of a real record, such as an omitted key, a doubled increment and an acknowledgement in a minority.
The power-loss script fails at its first cut if `fsync` and `fdatasync` do nothing.

## Records

The `field` runs have 35 peers in network namespaces: 10 public, 20 behind cone NATs and 5 behind symmetric ones. Uplinks have 5, 20 or
100 Mbit/s, with a round trip of 80 ms, 0.2% loss and buffers of 100 ms. Each peer has its own ext4 on a loop device. Ranges split at
2 MB or 2,000 entries, and 46 clients send every kind of request. Faults aim at the holders of busy keys: SIGKILL, SIGTERM, pauses,
two-way and one-way partitions of up to 9 peers, and power cuts of some or all homes with their routers.

| Run | Faults | Acknowledged writes | Answered gets | Complete scans | Incomplete scans | Checked records | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, 145 s | 10 | 15,378 | 999 | 845 | 31 | 745,630 | 0 |
| `field`, 145 s, another seed | 10 | 16,002 | 909 | 646 | 16 | 696,005 | 0, after a [correction of the checker](#wrong-guesses) |
| `field`, with 20 peers killed, 9 ranges declared lost, and 3,357 archived values merged | 4 | 30,107 | 3,250 | 1,882 | 850 | 1,335,183 | 0 |
| 30 peers on loopback, ranges of 100 KB, 90 s | 12 | 23,948 | 4,018 | 3,289 | 85 | 443,342 | 0 |
| 30 peers on loopback, power loss of all | 20 | 13,465 | 1,263 | 169 | 0 | 181,905 | 0 |

The writes include a preload: about 8,400 in `field`, and 2,400 on loopback. In the first two runs, 136 complete scans had at least 2,000 values, and 154 had at least 5 of
40 KB to 1 MB, all during overwrites and deletes. None of 168 writes through a peer that reached under 12 was acknowledged.

| Subject, in the three `field` runs | Count |
| --- | --- |
| Conditional writes | 1,384 acknowledged, and 1,072 with a 412 |
| Statistics | 15,252 rows, and 464 answers with the latest readings |
| Mirror | 20 runs compared, with 576 keys each. Runs after the declaration were not, as they keep rows by design. |
| Retention of 60 s | 777 keys expired, and 423 writes got a 409 |
| Rate | 3,206 writes got a 429. A period stored at most 188% of the rate, of the 200% allowed. Around faults of over 5 peers, which the check leaves out, it was 240% once: the documents except the loss of the bucket's holders. |
| Expired credential | 441 writes got a 401, and none succeeded |

### A counter

Eight clients appended ids to one key by `If-Match`, each through its own peer in `field`, for 135 s with 11 faults. 147 increments
were acknowledged, and each is once in the final value, at the index that its client had read. None of 771 rejected ones is. Of 52 with an unknown outcome, 2 took effect.
Each client had 7 to 32 increments. The other `field` runs had the same counter, with at least 5 for each client. Progress is not fair: at b6819204 one client had 1 of 76.

### Power loss

All 30 file systems were shut down without a flush, 20 times, with 75 to 153 writes acknowledged in the second before each cut. Every
second round had only few and small values, so that most commits take [one sync](one-sync-per-commit.md). The others also had 358 values of 5 to 600 KB. After each start a scan without
caches was complete within 1.9 s. Nothing acknowledged was lost, and no peer counted as restored or damaged. 20 cuts at b6819204 gave the same result.
A loop device has no volatile cache and tears no page, so this says nothing about either.

Then single sectors at the end of a log were zeroed after a power loss, in 224 trials. All 112 that damaged the last frame were reported, and none of the others.

## Bugs

| Bug at b6819204 | How it showed | At bd50a4c8 |
| --- | --- | --- |
| [Readers preempt each other](bug-readers-livelock.md) | After the faults, and without a write of the key, 27 of 35 peers had no complete scan for 60 s. A reduced case completed 10 of 99 scans. | 1,186 of 1,186 |
| The mirror keeps deleted rows beside a station with a retention period | 74 wrong rows with exit code 0. It was a known issue, but reached every station in the chunk. | None |
| [A zeroed sector drops a frame](bug-zeroed-sector-after-zero-tag.md) | Found by reading, and then shown on a real peer | Reported |

## Earlier reproduction scripts

All 149 scripts of earlier audits ran, 6 at a time, and 127 passed at once.

| The other 22 | Result |
| --- | --- |
| 9 ran while the load was about 400 | Each passes on 12 free cores. Three had reported their bug, by a deadline that they missed. The one for a low connection limit is also a known issue. |
| 1 needs a race between QUIC and TCP to go one way | Its set-up failed twice, and once in 4 runs at b6819204. The 3 runs in which it took effect pass. |
| 1 imports into a new network | It rejected 1,024 of 16,000 rows once, with exit code 1, and passed once. The message is that of the known issue of a purge during an import. No client had deleted a key, so the tombstones were probably those of `cluster up`'s readiness check. That was not traced. |
| 11 are outdated by intended changes | An adapted copy of each passes. See below. |

| Fault | Adaptation | The project's test |
| --- | --- | --- |
| An older network directory signs a generation twice | `accept-restore --force` | `older_network_directory_signs_a_higher_generation` |
| A restore undoes a revocation | The same | `revocation_after_the_backup_stays_in_effect_when_the_restore_is_accepted` |
| A closed loss stays open | The same | `loss_is_closed_although_an_accepted_restore_has_a_later_date` |
| `doctor`'s advice erases data | `revoke --force` | `invitation_of_six_holders_is_revoked_only_by_force_and_doctor_then_keeps_their_data` |
| A backup of a979d28 is trusted | `confirm-move` at the upgrade | `backup_of_a_release_without_marks_is_a_copy` |
| Cloned devices fork a range | The originals keep running, as restarted ones wait for their witnesses | `device_clones_on_other_machines_do_not_fork_a_range` |
| A store fails after each reopening | A lack of inodes no longer fails it, so the copy only shows that writes go on | `holders_whose_stores_fail_after_each_reopening_are_replaced` |
| A purge refuses deletes | `--memory-limit 1GB`, for 4 batches of 10,000 keys | `deletes_on_a_slow_uplink_outlast_the_purge_that_they_start` |
| A full holder never finishes Sync | The new text of the refusal | `full_holder_repeats_sync_with_a_backoff` |
| Deletes stop on a full disk | The same | `every_row_can_be_deleted_from_a_small_disk_that_clients_have_filled` |
| A shell cannot pass `next_key` | `--after` | `test_next_key_without_its_nul_continues_a_scan` |

One more script, for `close-loss`, failed its set-up at b6819204 because spares made its range recoverable. It passes with spares off.

## Wrong guesses

- **A starved run passes.** At a load of 500, one campaign spent its whole duration in the preload, and reported no violation with no fault. Another
  acknowledged one increment. The runs above had 12 cores of their own, and their counts of faults and answers were read.
- **The position record hid the zeroed sector.** It was on a file system that kept its power, and revealed the dropped frame. The power-loss and sector scripts now delete it at each cut.
- **The peer that had reported nothing** in an earlier run with zeroed sectors is probably not that bug, which takes 131,000 trials. In 11 of 56
  trials at b6819204 the frame's part of the sector was zeros already, so there was nothing to report. The earlier run's disk was not available.
- **The checker was too strict once.** Four incomplete answers with statistics omitted hour 06, although `missing` began at the range boundary
  `…T07`. The peer takes that hour to reach to `…T07:00:00.000Z`, so it overlaps the gap. No row was wrong, and `resume()` reads the whole station again. The checker now
  uses that interval. A client that reads only `missing` again would lack the row.

## Not covered

Suspensions, the default rate, the export and restore of archives, restores from backups under load, corruption in `field`, port mappings, and more than 35
peers. Values were compared by length and CRC-32.
