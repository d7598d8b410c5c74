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

The peak while it fills is not traced. The uploads themselves stay in memory, and take about 80 MB.

**Test.** `peer_keeps_no_copy_of_its_spool_file_in_memory`.
