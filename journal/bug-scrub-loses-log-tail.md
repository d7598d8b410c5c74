# A bad sector at the end of the log cost the batches in memory

Found by an independent tester (a model), on real processes.

## Symptom

The scrub found the sector, failed to write the log, and the salvage reported lost writes.

## Cause

The remedy appended a batch to the damaged file. The scrub had evicted that page, and a partial write of a page must
read it.

## Fix

The remedy starts a new log file without writing to the old one. Any other commit could meet the same sector first, so
the writer keeps the last page in memory, and repeats a failed write with whole pages.

## Cost

4 KiB of memory, and one more read at open.

## Tests

`device_errors::bad_sector_at_the_end_of_the_log_loses_no_batch` failed without the fix.
