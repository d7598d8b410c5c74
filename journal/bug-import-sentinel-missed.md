# Sentinels that the documented rule refuses were stored

**Found by** an independent tester (a model). 999.9 among pressures in kPa, -99999.99 and -2147483648 were stored. A
logger's file was taken for an export, so even -999 was.

**Cause.** Pressure and radiation columns were exempt from a maximum of 100 on, the list of sentinels was closed, and
the form of one time proved an export.

**Fix.** The exemption is gone, since the distance rule already accepts 999.9 among values of 500 and more. Any run of
nines and the limits of integers are candidates, and so is an isolated minimum of -999 or lower. Refusing every such
number would have refused depths and electric fields. [Exports](bug-backup-not-importable.md) are recognized by their
whole form.

**What has no fix.** 999.9 among pressures in hPa is a common true reading. Two files with the same bytes can mean
either, and refusing both would refuse most archives of pressure. `sentinel_near_its_column_is_refused` is expected to
fail.

A developer (a model) considered two further rules, and neither separates the cases. A limit on the step from the
neighbouring rows fails because the test's 3.6 hPa in an hour occurs in storms, and a sentinel between 1000.1 and 999.8
makes no step. A sentinel of another column shows only that the file may have both, so no value of the flags would be
right. `pressure_of_999_9_hectopascals_is_imported` guards the true reading.

**Cost.** More files need `--missing` or `--not-missing`.

**Test.** `sentinel_far_from_its_column_is_refused` in `crates/dorado-tables/tests/files/`. It failed before the fix.
