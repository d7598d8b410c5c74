# Six holders with bad sectors in different ranges waited for each other

**Found by** a developer (a model), as a cost of the [quarantine](read-error-quarantine.md).

**How it showed.** 6 of 14 holders restarted, each with one bad sector under another range. Every range refused requests until `dorado salvage`, although each had 13 intact copies of its entries.

**Cause.** A salvage needs 9 other synced holders of the affected range. A failed store answers for none of its ranges, so each holder saw 8. After a power cut it saw none, because those 8 had no quorum and stayed stand-ins.

**Fix.** Stand-ins count too, and so does a failed holder that answers that its own salvage would leave that range alone. Each holder announces its plan before it asks the others. So of two
that would drop one range, at least the later does not count the earlier, and 9 still keep its entries.

**Rejected.** Opening the store with only the affected ranges closed would end the outage at once, but flushes and compactions would have to work around an unreadable table.

**Cost.** One request. The ranges still refuse requests for the 10 minutes in which the errors may end.

**Test.** `six_holders_recover_from_bad_sectors_in_different_ranges` was expected to fail. It now also restarts all 14.
