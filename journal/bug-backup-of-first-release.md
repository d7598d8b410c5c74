# A backup that a979d28 wrote was trusted

**Found by** an independent tester (a model).

**How it showed.** A cluster was backed up, upgraded, written to and restored. It served the old state without an error.

**Cause.** That release wrote no mark, and a store without one was taken for an upgrade in place.

**Fix.** A store without a mark is a copy if its manifest was modified before its birth. It also gets the lowest lineage
rank, so any witness of the upgraded peer reveals it.

**Failed attempt.** The first version also flagged a store that a979d28 had run on since its move, and one whose first start was
killed before it had a mark. A tester found both. The log must now be older than the copy, and an upgrade writes the mark first.

**Copies without times.** `cp -r` leaves no file modified before its birth, but it writes one file after another without pauses. A store
appends to its log after it has created later files. If a flush was its last write, its reserve file is much older than the rest. So a
store without a mark whose files were written in one pass is a copy too (`copy_times.rs`). A bound on the age of the whole store was rejected,
because a real cluster of a979d28 started, stored a value and stopped within 130 ms.

**What remains.** A program that copies several files at once, or pauses, and sets no times, leaves the bytes and the times of a store that
has run there. That release recorded nothing about its files, and no witness knows it, so no rule can tell the two apart. The only
complete remedy is to flag every directory of a979d28, so that each upgrade from it blocks all ranges until `confirm-move` has run on 9 holders
of each. That breaks the promise that those directories open.

**Cost.** A directory of a979d28 that was moved to another disk since its last run needs `confirm-move`, like any other
move. The fixture of that release gets later times for its logs, so that it stands for an upgrade in place.

**Tests.** `continuity::backup_of_a_release_without_marks_is_a_copy` and `backup_of_a_release_without_marks_is_a_copy_without_its_times` of the
store. `concurrent_copy_of_a_release_without_marks_is_evident` is expected to fail.
