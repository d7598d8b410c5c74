# A directory or a number stopped a backup

Independent testers (models) found both.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `mirror` failed at every run beside a `.snapshots` that only root can list. | It listed each subdirectory but `lost+found`. | It skips any that it may not list. | None in the project, whose tests run as root |
| A CSV export with -2^63 could not be restored. | No float has that number, so it was read as text, and text that starts with `-` has an apostrophe in an export. | A negative JSON number needs none. | `numbers_that_no_float_has_keep_their_digits` |
