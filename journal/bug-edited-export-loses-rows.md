# A second header or a quote in a comment corrupted the restore of a CSV export

**Found by** an independent tester (a model), in the fix that lets an export keep comments and repeated headers. Release
3119c58 had only the last of these bugs.

| Input | Result | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Two exports with different fields, joined by `cat` | 70.7 °F was stored as 70.7 °C | The second header counted as one damaged row, so the rows below it got the first header's labels. | A row with a name in place of its time makes the file no export. The import then writes nothing, and says where to split it. | `rows_below_another_header_do_not_get_the_labels_of_the_first` |
| The comment `# new gauge with an 8" funnel` | 10 of 100 rows were stored, with exit code 0 | Lines were joined until their quotes balanced, and then skipped as one comment. | A comment ends with its line. | `quote_in_a_comment_hides_no_row` |
| A short row, with `--allow-short-rows` | The row was rejected | The file still counted as an export. | The flag says that it is none. | `other_file_in_the_form_of_an_export_is_converted_on_any_sign` |
| That flag or `--decimal-mark`, meant for another file of the same command | A Parquet export was converted | The flags applied to every file. Another tester found this in the fix above. | They never apply to Parquet, and that flag only to a file with a damaged row. | `flag_for_another_file_does_not_convert_an_export` |

The fixes cost nothing.
