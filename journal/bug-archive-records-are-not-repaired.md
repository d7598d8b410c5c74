# Archives without rows were not repaired

**Found by** a model that read the code. The simulator confirmed two forms:

- The holders were merged and released, and then failed. An acceptance of outdated spares revived the keys that they had deleted.
- A range recorded only the span of its purged tombstones, as a full peer does. Once those holders had failed, a merge undid the deletes.

**Cause.** Repair counted fragments and tombstones, and skipped archives without rows.

**Fix.** Such records are grouped by generation, rectangle and released span. The peer with the lowest id in a group sees to it that 10 peers have the group's union, holders of the range first.
The union includes the evidence of all, so one surviving copy is enough. A span of purged tombstones no longer keeps a row for the sake of repair.

| Other options | Why not |
| --- | --- |
| Copying the record of an archive that still has rows | Inside a released span, a copy without a row shows that write as outdated. |
| Uniting all records of a generation | The released span of one would hide the implied deletes of another. |
| Keeping the records on the range's present holders | Every former holder would keep a copy, and a merge needs an answer from each. |

**Cost.** Up to 10 further records for each group. Each of their peers surveys the archives every 63 failure timeouts, for good.

**Limit.** An archive with remaining rows is copied only once its fragments or tombstones need repair. If 9 of 14 such holders fail at once, the others no longer prove a release.

**Tests.** `accepted_spares_revive_no_key_after_their_merged_holders_have_failed` and `span_of_purged_tombstones_outlasts_its_holders`.
