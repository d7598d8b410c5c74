# The list of deletions counted prefixes without readings

**Found by** a check of the manual's recipes. With the key `notes/first`, `dorado network retention set --dry-run` said that station `notes` loses readings.
Nothing was deleted, as only readings expire.

**Cause.** The list of stations has every prefix, and gives no times for one without readings. The command took missing times for unknown ones.

**Fix.** It scans the keys of such a prefix, and leaves the prefix out if the scan is complete and finds no reading. Skipping every prefix without
times would hide real deletions: the list also gives none for unreadable keys, or for readings behind 129 other keys.

**Test.** `retention::dry_run_counts_only_prefixes_with_readings`, which fails without the fix.
