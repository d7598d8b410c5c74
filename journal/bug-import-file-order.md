# `file-order` started again in each file

**Found by** an independent tester (a model). 9 of 40 readings were an hour early, because the second file began when
the clocks were set back.

**Cause.** The previous times belonged to one file, and without one the earlier instant was taken.

**Fix.** They belong to the command. A station whose first row is in the repeated hour is refused unless a later row
steps back.

**Cost.** Such a file alone needs `earlier` or `later`.

**Test.** `file_order_continues_in_the_next_file` in `crates/dorado-tables/tests/files/`. It failed before the fix.
