# An export marks the values that other files give another meaning

**Problem.** A logger or a spreadsheet can write exactly the bytes of a text export. Its -9999 was then stored, and its `.5`
or `TRUE` became text, with exit code 0. Converting such a file instead [changed a backup](bug-edited-export-numbers-become-text.md).
So one of two equal files must be refused, and it should not be a new export.

**Options.**

| Mark | Verdict |
| --- | --- |
| A comment or an extra row | pandas, DuckDB and `jq` would need options, or would read it as data. |
| Other quoting in every header | It changes every export, also for programs that split lines at commas. |
| `-9999e0` | pandas turns an integer column into floats, and text needs a second mark. |
| Quotes around the time of the row | A reader that infers its dialect from the first rows would meet its first quote late. |
| CSV: quotes around the column's label. JSON Lines: a space after the row | Chosen. Parsers ignore both, and an export without such a value has the same bytes as before. |

None of the rejected marks was built. A spreadsheet, pandas and `jq` drop the chosen ones, which is right: their output is
no longer an export.

**Design.** `needs_literal_mark` is one function for the exporter and the importer, so a new export is never refused.
It holds for a listed sentinel of -999 or lower, and for text that is a number or a boolean in any column. A file with an
unmarked such value is read both as an export and as another file, and needs `--file-kind` if the results differ.

**Cost.** An export of c30ed86 or earlier with such a value needs `--file-kind export`, and is then restored unchanged.
Codes such as `007` and `41,5` are exempt, as uploads store them often.

**Not covered.** In an export's form, `tempf` gets no unit. A sentinel that depends on its column, such as 999.9,
[was marked later](import-identical-files.md#what-became-of-those).

**Tests.** `other_file_with_the_bytes_of_an_export_is_converted` and
`value_that_a_spreadsheet_has_respelled_in_an_export_keeps_its_type` demanded a conversion without a flag, which would
have changed old backups. They now demand the refusal, and the right result with the flag.
