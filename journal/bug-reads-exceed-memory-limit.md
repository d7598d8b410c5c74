# Gets, statistics and sparse tables exceeded the memory limit

**Found by** an independent tester (a model).

**How it showed.** See the table. Each has the tester's workload.

| Workload | Before | After |
| --- | --- | --- |
| 16 gets of 16 MiB, limit 128 MB | Over twice the limit | 118 MB |
| 20 statistics, limit 256 MB | 576 MB | 89 MB, and 9 are refused |
| A sparse table in Parquet | 1.7 GB | 68 MB |
| A sparse table in Arrow | 1.3 GB of temporary files | None |

**Cause.** Eight reads ran before their charge, and a charged one counted its value but not its fragments. Statistics held the rows of 10,000 readings.
A column had a level for every row of its block, 6 blocks were encoded at once, and only the output had a limit.

**Fix.** An uncharged read counts its responses, and only one may exceed 5 MB. The others start again with a listing, and are charged twice their largest value.
Statistics repeat a scan with a lower limit once its rows exceed 1 MiB. A column has the indexes of its rows. A peer's table uses one thread and no file, and its spool
has the limit of its output.

**Rejected.** Two uncharged reads instead of eight would add a round trip to ordinary gets. `fragment_limit` asks all 14 holders, and starts the prefetch of blocks.

**Cost.** While an uncharged read is large, other reads take a further round trip. With the default limit, about three gets of 16 MiB run at once. A
table's limit of 32 MiB now applies before gzip. A row group of Parquet ends at 8 MiB of readings, not 16.

**Tests.** `only_one_unmeasured_page_may_be_large`, `statistics_that_exceed_the_memory_budget_are_streamed` and
`export_in_memory_fails_before_its_blocks_exceed_the_limit`.
