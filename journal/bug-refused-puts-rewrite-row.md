# Refused puts of one key caused quadratic disk writes

Found by an independent tester (a model), on real peers. With 3 holders down, 800 refused puts of 9 kB to one key made each holder write
384 MB, and nearly empty stores reported "full".

**Cause.** Each put added an inline fragment to the row, and each change logs the whole row. Garbage collection removes pending
fragments only while all 14 holders answer.

**Fix.** A row with more than 3 fragments stores further ones in the log, and keeps only their locations. That alone is still
quadratic, with a smaller factor. So a store round that gives up before it has a version also sends `DiscardFragments`, and a holder
removes that fragment if its row has more than 8. A limit on a row's fragments was rejected, because it would refuse the first puts
after the outage.

**Cost.** One more small request for each refused group. Holders of the previous release answer it with `Unsupported`.

**Tests.** `refused_puts_of_one_key_do_not_accumulate_in_its_row` and `adding_a_fragment_does_not_rewrite_the_data_of_all_others`.
