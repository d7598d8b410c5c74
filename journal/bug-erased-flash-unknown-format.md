# A table of erased flash counted as an unknown format

Found by an independent tester (a model), on real processes.

## Symptom

With one table reading as `0xff`, every start exited with `unknown store format`.

## Cause

The CRC-32C of 4 bytes of `0xff` is 4 such bytes, so the search for blocks found a valid checksum on data that does not
decode.

## Fix

A match whose checksum is all ones is no evidence of another format.

## Cost

None.

## Tests

`removed_files::file_of_erased_flash_is_salvaged` erases each file from every third offset, and failed without the fix.
