# A scan with a limit hung when hash partitions refused it

**Found by** an independent tester (a model).

**How it showed.** A scan sent its first records from an ordinary range, reached overloaded partitions, and then sent nothing more.

**Cause.** Only the first page of a scan may be refused. The listing that precedes a limited read of partitions named the whole part
as unsent, so it counted as the first page. The task of a refused read stops, and the consumer watched for a refusal only before its
first page. A debug assertion stated the rule, but no scenario combined a limit, partitions and an earlier range.

**Fix.** The listing names only the unsent keys. Every wait of the consumer now watches for a refusal, so another mistake of this
kind would end the scan with a missing interval instead of a hang.

**Test.** `load_shedding::holders_cannot_refuse_the_listing_of_partitions_after_the_first_records`.
