# A restore into the existing files was trusted

**Found by** an independent tester (a model).

**How it showed.** After `restic restore` or `rsync -r --inplace` on 10 holders, gets returned old values and false 404s.

**Cause.** The check assumed that every copy truncates its target. restic does not if the length is right, so it looked like
`chown`. rsync skipped the unchanged anchor, and gave the mark equal change and modification times.

**Fix.** Each commit appends its position to the mark file, so every backup has a shorter one. A restore must truncate it,
which frees its reserved blocks, or leave later positions in it. A mark without reserved blocks beside an anchor that has
them is a copy, whatever its times. The file is replaced at 4 KiB and by each process, which gives it a new birth time.

**Rejected.** A new anchor name at each start misses a backup of the running process. Recording the time of the write in the
mark is unsound, because a power loss can keep a newer modification time with older contents.

**Failed attempt.** Replacing the mark left a valid one in a backup by hard links, which a tester found. The replaced file is now
emptied.

**What remains.** Without preallocation, only birth times show a tool that skips the anchor and sets no times. That was
reasoned, not run.

**Cost.** Two more syncs in 244 commits. A mark of 3119c58 is a valid mark without positions.

**Tests.** `continuity::restore_that_writes_into_the_existing_files_is_evident` of the store, with four ways of writing.
