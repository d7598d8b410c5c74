# An empty file counted as a restored backup

**Found by** an independent tester (a model). The 0 bytes of a failed CSV or Parquet export were imported with exit code
0.

**Cause.** 4f0a3b5 accepted an empty file of any name.

**Fix.** Only `.jsonl` and `.ndjson` may be empty, as only that format is empty after a successful export.

**Cost.** An empty export with another name is refused. The empty file of a failed JSON Lines export still gets only a
warning.

**Test.** `empty_file_is_refused_unless_its_extension_is_json_lines` in `crates/dorado-tables/tests/files/`.
