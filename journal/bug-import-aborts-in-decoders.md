# Import aborted on two damaged files

**Found by** an independent tester (a model).

**Cause.** rusqlite panics on the name of a column that is not UTF-8, and the parquet crate on a dictionary page that is shorter than its header says.

**Fix.** The names are read by a query. The Parquet decoder has many assertions, and a release build cannot unwind, because a peer must not outlive a
panic. So while import reads a file, a panic hook reports it as an error of that file. Nothing has been written by then.

**Test.** `readings::import_reports_damage_that_makes_a_decoder_panic`.
