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
| `unknown_aligned_names_are_separate_although_no_row_has_both_values` | A column `Wind Dir` with a right-aligned value | The positions are equal. A longer list of names only moves the limit, and refusing unknown names with a space would refuse ordinary files. |

## Refuted

These are open. The first two are among the known issues.

| Case | What tells the files apart | Possible fix |
| --- | --- | --- |
| `positive_sentinel_in_the_form_of_an_export_is_refused` | A [mark](import-literal-marks.md), as for -9999. The objection was that old backups of most barometers would be refused, but only those with an outlier need be. | Mark every listed sentinel, and refuse an unmarked one that now gets the warning. More old exports would need `--file-kind export`. |
| `sentinel_that_is_a_spike_is_refused_beside_a_larger_spike`: 999.9 between 1020.2 and 1020.3, in a column with one 0.0 | It is an evident spike. The threshold is twice the largest other spike, so one faulty reading disables the rule. | Use a high quantile of the other spikes. That needs a new count of false refusals, also for radiation. |
| `999.9` is stored between `1000.02` and `999.80`. | The column has two decimals, with trailing zeros. | Refuse a listed sentinel whose decimals differ from those of a column with a fixed number. |
