# A spool on a full disk brought deleted readings back

**Found by** an independent tester (a model), on real processes. Uploads were spooled in an outage, the disk filled, and the replay stored them.
A user deleted them. After a restart, 98 of 100 were back.

**Cause.** A failed update of the spool's file only gave a warning, so that a bad disk would stop no upload. The file then had each upload
without its attempt, which is how an upload looks that was never written.

|Option|Verdict|
|---|---|
|Allocate the space of the later records with the upload|It covers a full disk, but not a failed or hung one, nor copy-on-write file systems.|
|After a restart, discard every upload whose key has a tombstone|It loses a corrected reading that was sent after a delete, and fails once the tombstone is purged.|
|Write no upload that the file may have without its attempt|Chosen. Those uploads are on the disk, so waiting loses nothing.|

**Cost.** Those uploads wait for the disk, also if one sync takes over 2 s. Uploads that never reached the file are written as before.

**Test.** `spooled_upload_is_not_written_while_its_attempt_cannot_be_recorded`.
