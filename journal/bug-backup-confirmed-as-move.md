# A backup that was confirmed as a move was trusted

**Found by** an independent tester (a model).

**How it showed.** `confirm-move` on the backups of 10 holders gave stale reads, although 4 other peers had later state.

**Cause.** The confirmed copy kept its new lineage, about which no witness knew anything.

**Fix.** A confirmation makes the evidence about earlier lineages count again, so witnesses flag the peer at its start. If
they have already revealed the copy as old, `confirm-move` refuses it.

**What remains.** If every peer's backup is confirmed, nothing contradicts the operator: the files equal those of a move at
the time of the backup. A token that a command writes before the move would refuse such backups, but also every move that was
made without it.

**Cost.** See [the witnesses](bug-witnesses-asked-once.md).

**Tests.** The scenario `witnesses::witnesses_reveal_backups_that_were_confirmed_as_moves`.
