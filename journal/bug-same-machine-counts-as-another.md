# A peer on its own machine and disk counted as a copy

**Found by** an independent tester (a model), and by reading. Each form can flag all peers at once, which stops the network until `confirm-move`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Peers ran as root, and then as another user. | One field had the UUID, which only root reads, or else the serial number. | The mark has the serial number too. |
| Each boot generated `/etc/machine-id`. | Every change was evidence. | The mark records whether the id was written during its boot. After one such id has replaced another, further ones are ignored until an id outlasts a boot. |
| `store.mark` had a temporary read error. | An unreadable mark counted as none. | It is damage, so the peer waits as for a [table](read-error-quarantine.md). The salvage then removes the mark, and needs only 6 other holders. |

**Rejected.** Ignoring every id that was written during its boot would miss the usual clone, whose first boot generates one. Its original may be in its first boot too,
so the first change must stay evidence.

**Cost.** A clone of a clone is missed if both are in their first boot, and no hardware identifier is readable. A lone peer with an unreadable mark still catches up as a copy, which is faster than
waiting. A mark of d77054e3 has no serial number, so the user must not change in the same start as the release.

**Tests.** `board_is_the_same_machine_whether_or_not_its_uuid_is_readable`, `machine_id_that_each_boot_generates_is_evidence_only_once`,
`unreadable_mark_counts_as_a_copy_only_after_a_salvage`, and the scenario `read_errors_of_the_marks_of_every_holder_flag_none_that_its_range_needs`.
