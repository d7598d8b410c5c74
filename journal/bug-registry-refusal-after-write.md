# The registry answered 429 after a write

**Found by** an independent tester (a model).

**How it showed.** A station's rate covered its index key but not its entry. The status was 429, which promises that nothing was written, and scans had the index key.

**Cause.** `replace_entry` passed on the error of its second write.

**Fix.** After the index key is written, every error is 503 `unavailable`, with its cause and its `Retry-After`.

**Rejected.** Deleting the index key again. A concurrent update into the same cell may rely on it, and a search would then omit the station.

**Tests.** `update_that_has_written_its_index_key_gets_no_4xx_status`.
