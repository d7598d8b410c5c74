# One unavailable registry entry failed exports, and could not be replaced

**Found by** an independent tester (a model), on real peers.

**Causes.** The list of stations reported a gap in the registry as a gap in all keys, which is right only for a region. An update read the entry first, even if it kept nothing of it.

**Fix.** Without a region, the page names the registry's own keys, and an export ignores those. A removal, or an update with all four members, replaces the entry's base without its value. Any other update
says which members it needs.

**Also.** The page had no expiry time, so `scan --since` printed no note for a station that had wholly expired.

**Tests.** `unavailable_registry_entry_blocks_no_export_and_can_be_replaced`, `scan_of_all_stations_notes_that_one_has_wholly_expired`.
