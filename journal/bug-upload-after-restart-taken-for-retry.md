# After a restart, an upload got 200 and was not stored

**Found by** an independent tester (a model), on real peers. A console with `dateutc=now` got 200, its peer restarted within 2 s, and the next upload
had equal values. 3 of 6 readings were stored.

**Cause.** The record that ends an entry's retries was only queued before the 200. The next process loaded the entry, and took the new reading for its retry.

**Fix.** The record is durable before the 200. If it cannot be written, and the file may have the entry, the console gets 503 and the entry stays for
its retry. A flush at a stop would not cover a crash.

**Other forms.** An upload is a retry only of the station's last one, but compaction dropped the records of a later upload, and a full spool never had
them. A rewritten file now gives a superseded entry a fixed time, which no upload without a time matches. The format is unchanged.
The restart that upgrades from d77054e3 had the bug once more. That release's files have no position, so their acknowledged uploads now count as answered
(`acknowledged_upload_of_an_earlier_release_has_no_retry`). A real retry at that moment is stored twice, which loses nothing.

**Cost.** A fourth sync of the spool for each upload. A crash between that sync and the reply stores the console's retry again, at its own time: the peer
cannot know whether the reply left.

**Tests.** `upload_after_a_restart_is_no_retry_of_one_that_got_200`, `upload_gets_no_200_while_the_spool_would_take_the_next_for_its_retry`,
`later_upload_ends_the_retries_although_the_file_has_no_record_of_it`.
