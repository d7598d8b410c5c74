# A request line with many line breaks blocked the peer

**Found by** an independent tester (a model).

**How it showed.** 2 MB of request lines without a login froze a peer for 9 s. Now `/health` takes 0.02 s meanwhile.

**Cause.** After each line break, `is_unfinished` trimmed all trailing whitespace again. Reads from the buffer also never yielded.

**Fix.** It searches only the new segment, and each segment uses the task's budget. Empty lines before a request are dropped, because hyper
scans its buffer again after each read.

**Tests.** `line_with_many_breaks_is_searched_once_and_lets_other_tasks_run`, and the fuzz target `upload_request`.
