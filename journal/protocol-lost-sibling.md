# A split whose second part nobody learns

Not fixed yet. `dorado-sim run --seed 310702 --trace` reproduces it at e9e0272. It is the only failure in about 4,400 fresh
seeds on that commit and its predecessor.

## What happens

1. A range decides a split. Its proposer is cut off before it publishes the two descriptors.
2. The other holders learn the first part alone. How is inferred and not traced: redirects and lookups name only the descriptors of
   the keys that were asked for.
3. Each adopts that part. What is left of the parent's region is narrower than its descriptor, so it never serves or votes again.
4. The second part's descriptor now exists only on the proposer. Its disk is rolled back.

Every request for the second part's keys is then refused as superseded, for ever. The data is intact on all its holders, and no
answer is wrong, but the loss of one peer has made acknowledged writes unreadable. That breaks the first promise.

## Options

| Option | Verdict |
| --- | --- |
| Send a part's siblings with it | Descriptors travel by redirects, lookups, publication and the requests themselves, and a later epoch of one part has no siblings. |
| A holder adopts the rest of the decree that it accepted, once it sees one of its parts | Unsafe. A decree that lost can share a part with the one that won. |
| The holders of a remainder read the parent's accepted decrees | Preferred. A successor proves that the instance is decided, so the highest accepted ballot among 9 acceptors is the decision. The remainder still has the parent's acceptor. |

The last needs an argument for remainders that a declared loss or a merge left, and for stand-ins with old disks. The model check
should learn the parts of a decision separately, and show this failure first.
