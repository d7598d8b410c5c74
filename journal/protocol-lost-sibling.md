# A split whose second part nobody learns

`dorado-sim run --seed 310702 --trace` shows it at e9e0272. It was the only failure in about 3,800 fresh seeds on that commit
and a predecessor, and over 10,000 earlier ones had missed it. The scenario `remainder` reproduces it without the fix.

## What happens

1. A range decides a split. Its proposer is cut off before it publishes the two descriptors.
2. The other holders learn the first part alone. A redirect names only the descriptors of the keys that were asked for.
3. Each adopts that part. What is left of the parent's region is narrower than its descriptor, so it never serves or votes again.
4. The second part's descriptor now exists only on the proposer. Its disk is rolled back.

Every request for the second part's keys is then refused as superseded, for ever. The data is intact on all its holders, and no
answer is wrong, but the loss of one peer has made acknowledged writes unreadable. That breaks the first promise.

## Options

| Option | Verdict |
| --- | --- |
| Send a part's siblings with it | Descriptors travel by redirects, lookups, publication and the requests themselves, and a later epoch of one part has no siblings. |
| A holder adopts the rest of the decree that it accepted, once it sees one of its parts | Unsafe. A decree that lost can share a part with the one that won. |
| The holders of a remainder read the parent's accepted decrees | Chosen. A successor proves that the instance is decided, so the highest accepted ballot among 9 acceptors is the decision. The remainder still has the parent's acceptor. |

## Why the read is safe

- **A declared loss** narrows a region without any vote. So the successor must be of the parent's generation.
- **Old disks:** two quorums of 9 share 4 holders, of which at most 3 have lost their vote. Repairing the other part does not renew that budget. A holder that was never synced does not count.
- **A decided merge** may be followed by a higher proposal that a few holders accept. That needs a successor of the merge, so 9 holders
  have adopted the merge and dropped the parent. At most 8 can then answer, with the old disks.

A separate review found no counterexample. This is still an argument, and the model check does not test it. If more than 5 holders have lost the parent or were never synced in it, and
none has the second part, the read finds no quorum.
