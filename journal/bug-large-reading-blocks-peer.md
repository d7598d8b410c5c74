# One stored value blocked every peer that was asked about it

**Found by** an independent tester (a model).

**How it showed.** A reading with 800,000 fields, or a unit of 9 MB, blocked a peer for up to 30 s and took 842 MB. 8,000 short readings after a wide one did too.
Four tables in CSV kept the store from committing.

**Cause.** Any value of 16 MiB was parsed as a reading, on the thread that votes. Each new label normalized about 45 spellings of units twice. The
decoder tried every label of the last wide reading on each short one. Tables shared 4 blocking threads with the store, and `may_be_misread` read all
fields once for each column.

**Fix.** The [limits of a reading](reading-limits.md) are in the decoder. `conversion.rs` runs parsing, encoding and gzip on 3 threads of its own, in slices
of 256 KiB, and one table at a time. The three loops are linear. With the tester's cases, `/health` now takes at most 0.06 s, and the peak is 49 MB.

**Cost.** A switch of threads for each slice of over 2 KiB. Tables wait for each other.

**Tests.** `both_decoders_accept_a_reading_at_each_limit_and_none_beyond`, `large_readings::value_beyond_a_limit_is_returned_without_parsing`,
`table_needs_no_blocking_thread_of_the_store`, and the fuzz target `stored_readings`.
