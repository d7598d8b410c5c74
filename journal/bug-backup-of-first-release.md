# A backup that a979d28 wrote was trusted

**Found by** an independent tester (a model).

**How it showed.** A cluster was backed up, upgraded, written to and restored. It served the old state without an error.

**Cause.** That release wrote no mark, and a store without one was taken for an upgrade in place.

**Fix.** A store without a mark is a copy if its manifest was modified before its birth. It also gets the lowest lineage
rank, so any witness of the upgraded peer reveals it.

**Failed attempt.** The first version also flagged a store that a979d28 had run on since its move, and one whose first start was
killed before it had a mark. A tester found both. The log must now be older than the copy, and an upgrade writes the mark first.

**What remains.** A copy that does not preserve times has the times of a store that was written just then. Only a witness
reveals it.

**Cost.** A directory of a979d28 that was moved to another disk since its last run needs `confirm-move`, like any other
move. The fixture of that release is unpacked with `tar --touch`, so that it stands for an upgrade in place.

**Tests.** `continuity::backup_of_a_release_without_marks_is_a_copy` of the store.
`backup_of_a_release_without_marks_is_a_copy_without_its_times` is expected to fail.
