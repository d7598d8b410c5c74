# A restore rejected readings that a JSON library had written

Independent testers (models) found two forms on real peers. The import of a backup rejected unavailable readings that `json.dumps` had
formatted, and the next step of the guide deleted them. It also rejected intact readings that had a number such as `20.0`.

**Causes.** Only the hash of an unavailable value is known, and an export did not keep the original bytes. For a readable value, the
comparison normalized whitespace and order, but not numbers.

**Fix.** A Parquet export keeps the stored bytes before its footer if they are not canonical, and the import writes those bytes. Numbers are
compared in their shortest spelling. Other exports and earlier backups cannot show that an unavailable value is the same, so the
import rejects the row and names `--overwrite-unavailable`, which replaces no readable value.

The first fix put the bytes in the column `$text`. That changed the table for every program that reads it, and a Python test failed.
Hashing the likely spellings was rejected, because the order of the fields is unknown. Replacing every unavailable value by default
would silently undo corrections.

**Cost.** A Parquet export encodes each reading once more, and stores one that is not canonical twice.

**Tests.** `parquet_restores_the_bytes_that_a_json_library_wrote` and `backup_restores_unavailable_readings_that_a_json_library_wrote`.

**Still open.** CSV has the spelling of each number, but neither the order of the fields nor the whitespace, and the hash covers all
three. Restoring the spelling would help only compact values with sorted fields, and would store `12.50` from another program's file in an
export's form. `csv_backup_restores_an_unavailable_reading_that_a_json_library_wrote` is expected to fail.
