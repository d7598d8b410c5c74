# One HOBO label made an old CSV backup unrestorable

**Found by** an independent tester (a model). Release d77054e3 stores the header `Temp (°F) #1001` as a label, and exports it without quotes. The new import took that backup for another program's file:
it rejected the `$key` rows, and renamed the field.

**Cause.** An unquoted header that import would split shows a foreign file. That test called today's parser, so a new form of a header changed the verdict on existing files.

**Fix.** `Label::is_stored_header` has the forms of the released parser only. A foreign file with such a header in exactly the form of an export keeps it as its label, as before.

**Test.** `export_of_an_earlier_release_keeps_a_label_that_import_now_splits`.

**What remains.** An independent tester (a model) found that a979d28 stored more forms unchanged, such as `Temp °C`. Its CSV backups with such a label count as foreign, as they do in d77054e3
(`export_of_the_first_release_keeps_a_label_with_a_trailing_unit`, an expected failure).
