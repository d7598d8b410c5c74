# The directory that a move left behind was trusted

**Found by** an independent tester (a model).

**How it showed.** 10 holders started from their old paths after a confirmed move, and served old values beside 4 running
witnesses.

**Cause.** The copy began a new lineage, and positions were compared only within one.

**Fix.** Witnesses keep positions by peer, and lineages have ranks. A new rank exceeds the old one and the wall clock, so
that it normally exceeds lost lineages too. A wrong clock only makes a witness raise it again, which the simulator's random
clocks exercise.

**Cost.** See [the witnesses](bug-witnesses-asked-once.md).

**Tests.** The scenario `witnesses::witnesses_reveal_the_directories_that_a_move_left_behind`.
