# Import ignored two statements of a file's zone

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Date (Asia/Seoul)` with `--time-zone UTC` stored times that were 9 hours late. | Headers were searched for offsets and abbreviations, but not for names. | A name of the time zone database takes precedence over the flag, as an offset does. |
| A column of UTC times contradicted the flag by an hour. | Only a column with the same local time and another offset counted. | Any column of absolute times is compared with the rows' times. |

**Wrong guess.** Refusing at the first row that differs by whole quarter hours would refuse the time of a gust in a log of 10 minutes. So the
column must differ in that way in every row, and by at most 3 amounts.

**Cost.** A column with the end of each interval in UTC, beside its start in local time, now needs `--time-column`.

**Tests.** `zones::name_of_a_zone_in_the_header_of_the_time_applies` and `column_with_the_same_time_in_utc_must_agree_with_the_zone`.

**A tester's further forms.** The first fix applied summer time to `Europe/Berlin; no DST`, against a correct flag. Beside such a word the flag decides again.
It also missed `America/New York`, a column with one `NA`, and dates such as `07/01/2026`.
