# The scrub could not heal `peer.key` or `format.json` in a bad sector

Found by an independent tester (a model), on real processes.

## Symptom

It logged an I/O error at each pass, and the next start failed.

## Cause

It overwrote the file in place, for which the kernel must read the block. It did not create a removed file either.

## Fix

It writes a new file and renames it. A missing file is created too, unless its directory is no longer the one that the
peer started in.

## Cost

The healed file has a new inode and mode 0600.

## Tests

`damaged_file_is_healed_without_a_write_to_its_blocks` and `removed_file_is_healed_only_in_its_own_directory` in
`identity_scrub.rs` failed without the fix.
