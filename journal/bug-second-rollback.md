# A second rollback to one snapshot was trusted

**Found by** an independent tester (a model).

**How it showed.** One witness revealed the first rollback of 14 holders, and not a later one.

**Cause.** The rolled-back process showed its low position before it was flagged, and the witness recalled the latest
position.

**Fix.** A witness keeps the highest positions of a peer. A process shows none until it has counted in a quorum.

**Cost.** None.

**Tests.** The scenario `witnesses::one_witness_reveals_repeated_rollbacks_to_one_snapshot`.
