# A zone in prose, and a day with an unknown name

**Found by** an independent tester (a model) with constructed files. With `--time-zone Europe/Berlin`, 14 of 15 lines such as
`# Time is UTC` were ignored, and the times were stored up to 10 hours off. `year,month,dag` with one row a month was stored on day 1.

**Cause.** Both checks listed what is suspicious: one sentence form that ends in `UTC`, and nine names of a day. Anything else passed.

**Fix.** Both now list what is harmless. Every zone above the header or in a comment is a statement, unless it follows a time of day
or a word such as `from`, or is a homonym as in `KEY WEST`. A column beside the year and the month may be the day unless one of its
values is no day of that month, or it has a unit or the name of a quantity. The profile collects that evidence.

**Rejected.** Applying the zone of a sentence: prose may describe another column, so it can only refuse a flag. Accepting a flag that
agrees with any line: `Times in UTC` above `Station zone: CET` would pass with CET.

**Cost.** A legend such as `sunrise is in UTC` above local times refuses a zone with daylight saving time, and has to be removed. Monthly
counts that are never 0, directly after the month, need `--time-column year,month`.

**Other languages.** Comments of JSON Lines now reach the same check. A table has the usual names of UTC, of standard time and of 12 zones in about a dozen languages, and an abbreviation is found inside
Chinese or Japanese text. A name outside the table is still ignored (`zone_with_an_unlisted_name_must_agree_with_the_flag`). Refusing every comment that is not understood would refuse nearly every
title, and the names of CLDR would add a large dependency, and still miss inflections and cities.

**Also.** Of 20 public files none was misread with exit code 0, but two had a header row rejected: the column formats of USGS RDB, and
EddyPro's units such as `[W+1m-2]`, whose readings were stored without units. Square brackets now mark a unit.

**Tests.** `zone_in_prose_or_an_unnamed_cell_must_agree_with_the_flag`, `possible_day_beside_year_and_month_requires_the_flag` and the
two after it, in `crates/dorado-tables/tests/files/sources.rs`.

## Places

Most unlisted names are a place beside a word for time: `Sydney time`, `hora de Chile`, `Türkiye saatine göre`. Such a pair is now a statement. The place is a city of the time zone database, or one of about 60 countries,
matched by its stem so that inflections fit. A line that names a zone in another way is read as before. Any capitalized word would have refused `Start Time`, and a place alone every title.
A name without a listed place or word is still ignored, so the expected failure now has one in Swahili. `zone_that_is_named_by_its_place_must_agree_with_the_flag` has its former line.

## Winter time

An independent tester (a model) found that `Date (Europe/Paris heure d'hiver)` replaced the right flag, so July was an hour off. Any word after a zone's name now makes it a statement that the flag must agree with,
and the usual words for winter time are known (`name_of_a_zone_before_other_words_replaces_no_flag`). Also, `summer and winter time` was taken for standard time, and `Australian Eastern Time` for that of New York.
A summer word alone cannot cancel the statement, because of `standard time; add 1 hour for daylight saving time`, so it needs a conjunction.

## Australian standard time

An independent tester (a model) found that `Australian Eastern Standard Time` accepted `--time-zone Australia/Sydney`, so summer readings were stored an hour early. The entry `australian eastern` stood for both AEST and AEDT
whatever followed it, and hid the words `standard time`. It also matched `Australian Central Coast`. The list now has whole names, as for America
(`australian_standard_time_contradicts_a_flag_with_daylight_saving_time`).

## Sites that passed for zones

The same tester found that `Turku local time`, `Local time in London, Ontario` and `Near real time UK rainfall` refused a file with the right flag. Stems such as `turk*` matched other names, and any place beside a word for time counted.
Those stems are now whole words. A place is ignored after `real time`, before a further capitalized word, and beside `local` or `in` if it has a listed namesake (`name_of_a_site_near_a_word_for_time_states_no_zone`).
The cost is that `London local time` no longer reveals a wrong flag, which is an expected failure. Removing the whole rule would have lost `Sydney time` too.
