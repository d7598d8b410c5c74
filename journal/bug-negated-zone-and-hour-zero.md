# Two more files were imported with wrong times

**Found by** an independent tester (a model). Release 3119c58 has both.

| Input | Result | Fix | Test |
| --- | --- | --- | --- |
| The header `Time (local not UTC)` | Read as UTC, despite `--time-zone`. The `not` was taken to cancel `local`, as in `GMT no DST`. | A zone after `not` names no zone. | `header_gives_its_own_offset_or_none` |
| A column of AM and PM, and the time `00:30` | 3 PM was stored as 03:00, because hour 0 counted as proof of a 24-hour clock. | It does not, so the import asks for `--time-column`. | `column_that_may_belong_to_the_time_is_not_ignored` |

The fixes cost nothing. A time with its own offset still counts as complete, so such a column is then a field.
