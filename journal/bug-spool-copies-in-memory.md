# A full spool took several times its size in memory

**Found by** an independent tester (a model), who saw 324 MB under load.

**Cause.** A start read the whole file and kept all its records, also obsolete ones. A compaction encoded the whole file in memory, under the lock of the state.
Each request of `leave` loaded a second spool only to count it.

**Fix.** Records are read and written one at a time, and the count keeps only ids.

Peak resident memory of one peer with a full spool (a file of 53 MB), in one run of each debug build. The idle peer has 30 MB.

| After | Before | Now |
| --- | --- | --- |
| Filling it through 16 connections | 178 MB | 175 MB |
| A restart | 162 MB | 117 MB |
| That and `dorado leave` | 308 MB | 121 MB |

The uploads themselves stay in memory. The 175 MB were not reproduced later: with 28 fields in each upload and no network, a release build grew by 82 MB of anonymous memory for 56,753 uploads.
Their values and tokens kept the spare capacity of their encoders. Exact copies lowered that from 1.48 to 1.37 KB for each upload, in one run each.

**Test.** `peer_keeps_no_copy_of_its_spool_file_in_memory`.
