# Status and doctor reported a finished repair while holders lacked whole writes

**Found by** three independent testers (models), with a holder above its storage limit, two paused holders, and two
partitioned ones. Every status was clear and `doctor` said "no fragment is missing" while values had 12 or 13
fragments. Four further failures, which a repaired range survives, then lost up to all of those values.

**Cause.** A holder called itself complete if it had a fragment for each of its own entries, leaving out recent ones. One
that had missed the entry too was therefore complete. The reports had the entry digests, but only anti-entropy read them.

**Fix.** `Reports::get_repaired_slots` requires that no fragment is missing, however recent, and that 6 synced holders
have the same digest. At most 5 lack an acknowledged entry, so that is a proof from one survey, and needs no memory. The
health of a range, `/v1/ranges`, the dashboard and the handoff's wait for complete slots use it. An earlier holder is
also no longer delisted while the present one lacks a recent row's fragment.

The difficulty is a busy range, whose digests differ at every moment. A rolling upgrade waits for `repair: ok` under
load, so such a range must not stay degraded. These were considered and not built:

| Option | Why not |
| --- | --- |
| Degraded after two divergent surveys | The first survey is wrong, and `doctor` makes only one. A busy range is always degraded. |
| The leader vouches for a holder that has not been silent since the last pass of anti-entropy | A holder that is cut off only from the writer is never silent for the leader. |
| Compare each holder's last few digests | Commits of several coordinators arrive in different orders, so no two digests need ever be equal. |

A digest is a sum, so a report now lists the amounts that its last commits added. The surveyor adds those of the last
500 ms to the holders that lack them, and compares the results.

`complete_count` could have been the number of repaired holders. But `doctor` calls a range with fewer than 10 possibly
unreadable, and 5 holders that each missed another write endanger nothing. So missed writes lower it by at most 2.

**Cost.** One added field in a survey's answer: about 10 bytes for each commit of the last 2 s, at most 256, and nothing for
an idle range. A holder of 3119c58 does not send it, so its busy ranges may show as degraded. So may a range with a holder
that is over half a second behind, or with concurrent overwrites of one key.

**Tests.** The scenarios in `repair_evidence.rs` both counted 14 complete holders before the fix. `digest_changes.rs` has
unit tests of the comparison.
