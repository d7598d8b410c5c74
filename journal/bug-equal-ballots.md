# A guarded put overwrote the fragments of another value with its ballot

**Found by** an independent tester (a model), on real peers, with a pair of readings that it had searched for. The second put got a conflict,
and the first, which was acknowledged, became unreadable. By chance, that happens to one in 2^34 pairs of puts with one key, base and epoch.

**Cause.** A ballot has 34 bits of a hash, and equal ballots were taken for equal values. The store round replaced the data of a fragment before
any inspection.

**Fix.** A holder refuses a writer's fragment if it has a different intact one with that write id. Two values differ in at least 5 fragments,
so only one of them reaches 12 holders. More bits were no option: a write id has 64, and the epoch and the rank of a ballot need the rest.

**Cost and limits.** A holder reads a fragment that a writer sends again. The second put gets a 503 after its timeout instead of a conflict, with the other
writes of its message. It can leave a wrong fragment on a holder that missed the first put. Reads tolerate one such fragment. Not covered: two values that differ only in
trailing zero bytes, and so have equal fragments, and a competing put whose ballot also matches the hash that would make it the successor of another.

**Test.** The scenario `put_with_the_ballot_of_another_value_does_not_replace_its_fragments` searches for a pair.

**Still open.** Each of the three limits has a test that is expected to fail. The first showed that a wrong fragment is permanent: with two of them and
4 holders down, the value is unreadable. The pair for the second took a search of 10^8 keys. Fixes that were considered, and not built:

- 4 bits of the length in the ballot separate values with equal fragments, but make the other two cases 16 times as likely.
- Excluding a successor that also matches the put's own base covers a direct competitor, but not that one's successors.
- A holder can tell a wrong fragment only with the value's hash in each fragment's record, which is a new storage format.
