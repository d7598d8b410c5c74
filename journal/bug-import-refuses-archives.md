# Import refused four ordinary archives

**Found by** an independent tester (a model), with public files.

| File | Cause | Fix | Still refused |
| --- | --- | --- | --- |
| Weathercloud: 62 of 83 months | A row without values has one separator too many, and the width of a row must not vary. | No value can be in the wrong column of such a row, so it may be wider. | A wider row with a value |
| WeeWX after a power cut | SQLite cannot roll a hot journal back through a read-only connection. | It does so in a copy. Opening the file for writing would change the input of a dry run, and fail on read-only media. | |
| `2026-01` | No format had a month without a day. | A file without any whole date may have months, and a pattern may lack the day. | A month beside dates, which is a row that was cut off, and seasons such as `2001-02` |
| NDBC before 2007 | Only today's header was known. | Adjacent `YYYY MM DD hh mm` are a time in any file, a `YY` may have two digits, and the three older headers have their missing values. | |

**Other forms.** Of 157 variants of four such files, none was misread. Two refusals were needless, and are fixed: a year such as `2026.0` in a column of its own, and a table whose
lines all start with `;`, which counted as empty. Times in reversed columns, and spaces that are not ASCII, still need a flag or an edit.

**Tests.** `crates/dorado-tables/tests/files/archives.rs`.
