# Import stopped at an expired row, and did not count its last writes

## Symptom

Independent testers (models) could not restore a mirror under a retention policy. A mirror keeps expired rows, and each run of `import` stopped
at the first one. An import that stopped, as at its station's rate, also left acknowledged rows out of `written_count`.

## Cause

A failed write was either transient or fatal, by two rules for a request and for a write in a batch. The first failed batch ended the
command, which dropped its results and those of seven running batches.

## Fix

`ErrorClass` gives each error code one of four classes: retry on this peer, retry on another, skip the row, or stop. An expired or forbidden row is
rejected. An `overloaded` write in a batch, which had been fatal, is repeated. After an error the running batches finish, and each row is counted.

## Tests

`import_rejects_expired_rows_and_writes_the_others` and `import_that_the_rate_stops_counts_each_stored_row`.
