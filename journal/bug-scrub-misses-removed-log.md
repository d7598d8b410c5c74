# The scrub did not notice a removed log file

Found by an independent tester (a model), on real processes.

## Symptom

A flushed log file was removed on 5 holders, with 5 scrub intervals between them. Nothing was repaired, and a restart
lost 25 of 60 values.

## Cause

The scrub closed only the files that the directory listed, so it kept verifying the unlinked file through the cache of
open files.

## Fix

The scrub closes every cached file. A peer that starts without a log file that its rows refer to scrubs after 4 failure
timeouts, and not after 1/16 of the interval.

## Cost

Up to 24 more opens per scrub.

## Tests

`removed_files::fragments_of_a_removed_log_file_are_missing_after_a_scrub` and
`scrub::log_file_that_is_missing_at_the_start_does_not_wait_for_the_interval` failed without the fix.
