# Files with two meanings that import does not refuse

Four tests were marked as expected to fail, with the argument that two authors mean different things by the same bytes. An independent reviewer, a model,
tried to refute that by reading the code and importing files into a local cluster. What holds is now an
[assumption](../docs/reference/import.md#assumptions).

**Premises.** The result depends only on the files and the flags. So two equal files are both refused, or both read in one way. An ordinary
file with a common meaning must import without a flag for a rare one. Equal bytes alone prove nothing, because a refusal is always possible.

## Holds

| Test | The ordinary file with the same bytes | Tried |
| --- | --- | --- |
| `sentinel_within_the_variation_of_its_column_is_refused` | A barometer that measures 999.9 hPa between 1004.1 and 1001.6 | A run of sentinels is already refused. Refusing every 999.9 would refuse most barometers. |
| `file_order_refuses_an_hourly_duplicate_of_a_station_with_constant_readings` | A complete file of a rain gauge. The other meaning needs a duplicate and an omission in the same hour. | The count and the order of the rows are equal. Rejecting only that row would lose a real reading of each gauge every year. One earlier pair of equal rows makes a station constant, but a stricter rule would only refuse more complete files. |

## Refuted

| Case | What tells the files apart | Possible fix |
| --- | --- | --- |
| `positive_sentinel_in_the_form_of_an_export_is_refused` | A [mark](import-literal-marks.md), as for -9999. The objection was that old backups of most barometers would be refused, but only those with an outlier need be. | Mark every listed sentinel, and refuse an unmarked one that now gets the warning. More old exports would need `--file-kind export`. |
| `sentinel_that_is_a_spike_is_refused_beside_a_larger_spike`: 999.9 between 1020.2 and 1020.3, in a column with one 0.0 | It is an evident spike. The threshold is twice the largest other spike, so one faulty reading disables the rule. | Use a high quantile of the other spikes. That needs a new count of false refusals, also for radiation. |
| `999.9` is stored between `1000.02` and `999.80`. | The column has two decimals, with trailing zeros. | Refuse a listed sentinel whose decimals differ from those of a column with a fixed number. |
| `vent neig` above one value has the positions of `Wind Dir` | Nothing does, but a value below both words shows that most real names are one. | [Refuse the others](bug-import-joins-aligned-names.md). |

## What became of those

**The spike rule** now ignores the largest 1% of the other spikes, and at least one. To count false refusals, a year of one home barometer
(mbirth/pywws-data-falkensee) was cut into files of 4 to 58,000 readings, at intervals of 9 minutes to 11 hours, and *each* reading was
treated as if it were 999.9. In a Python model of both rules, refusals rose from 29 to 47 of 196,000, nearly all in files of 4 or 8 readings. Two irradiance
columns had 1 of 2,086 under both. A refusal also needs that reading to be exactly a listed sentinel.

**The export** was first left as an assumption, because a backup of a released version with a real outlier, such as a rain total of 99.9, has the same bytes.
But a refusal loses nothing, and a stored sentinel is a wrong answer. Exports now mark every number that can be an outlier. A file without the mark is refused only if
the number *is* an outlier, so the old backup of a barometer needs no flag. One with an outlier needs `--file-kind export`, as one with -9999 does. The first version marked every column with
a listed number, which put quotes into the header of most CSV exports, and two tests that compare files caught it. Now a block of rows is marked only if some context could make its number an outlier. The test also found that `--not-missing 1e30`, which the message advises, had no effect.

**The count of decimals** was first left out too, because a program that drops trailing zeros writes a measured 999.90 as `999.9`. A trailing zero elsewhere in the column
excludes such a program, even in three rows. A sentinel with *more* decimals needs other evidence: Python writes `1000.0` and `999.99`, and a saturated hygrometer
writes `100` for hours before `99.9`. So that takes a trailing zero among two decimals, or 20 changes of the value without a further decimal. JSON and Parquet do not keep the digits.
