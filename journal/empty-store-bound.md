# The size of an emptied store

`deleting_every_key_frees_disks_and_ranges_and_old_disks_restore_none` failed once in CI. One range and no stored byte remained, but the 16 peers
reported 8.8 MB for two minutes, against a limit of 512 KiB each, or 8.4 MB. Four reruns passed at 7.7 to 7.8 MB.

Each peer had 43 to 71 KB of tables, one preallocated log file of 128 KiB, and a `store.reserve` of 180 to 279 KB. Nothing had leaked. An idle store does not
flush less than 128 KiB of deletions, and the reserve is 128 KiB plus twice what a flush needs, and some space for metadata and compactions. So unflushed deletions count three times, and
all holders of the last range have about as many. The test's limit was below what the store is designed to keep.

The test now bounds the two parts separately. Everything but the reserve may have 368 KiB, which is the most that the former limit left beside the smallest
reserve, of 144 KiB. The reserve may have 384 KiB, where its mean was 235. The sum is therefore looser, by filler that holds no data.
A reviewer (a model) found no leak either, and corrected my first bound of 384 KiB.

A lower threshold for a nearly empty store would have kept the former limit. It is not tried, because it changes the flushes of every store to save about 100 KB.
