# One flipped bit in a Parquet backup restored a wrong value

**Found by** an independent tester (a model). 21.37 came back as 10.685, with exit code 0.

**Cause.** The export had no checksum. The Parquet library verifies page checksums, but writes none.

**Fix.** The metadata has a BLAKE3 hash of the whole file, so it also covers names and units, which page checksums would
not.

The first version was not enough. Flipping every bit of a file showed one that ends the footer early: the row groups and
the checksum both vanish, and an empty table imports. An export must now also have its units, which precede the
checksum, and any Parquet file the rows that its footer states.

**Cost.** One hash of the file at each end. Earlier exports and text exports have no checksum.

**Test.** `parquet_export_with_any_flipped_bit_gives_no_other_reading` in `crates/dorado-tables/tests/files/`. It failed
before the fix.
