# `declare-lost` asked for more peers although 16 were running

Found by CI, in an intermittent failure of `export_equals_the_backup_and_the_uploads_once_the_loss_is_closed`.

6 of 16 peers had restarted with empty disks, and all were ready. `declare-lost` refused with "13 peers answered, a range
requires 14: start more peers".

**Cause.** The proposal probed the live peers of its own routing table, once. That table can lack running peers for seconds:

- A new peer joins through one random seed. If that one is also starting, they form a second ring, which a distant ping finds later.
- A peer that has returned counts as dead until it has refuted that.

A probe also fails if its connection broke earlier. CI kept no peer logs, so it is not known which of the three it met.
`network init` and the replacement of a first descriptor use the same function.

**Fix.** While fewer than 14 peers have answered, the proposal repeats the failed probes, probes the peers that it learns of, and
has gossip search for more: each tick asks 4 seeds, 4 live peers and 4 dead peers for their tables. It also calls the dead peers'
addresses without an id, because an emptied peer has a new one. Only repeating the probes would not do: a peer calls a
seed about once in 8 failure timeouts, which is longer than a request's default timeout.

**Cost.** With too few peers, the refusal comes at the request's timeout instead of at once.

**Tests.** `declaration_finds_new_peers_that_joined_only_each_other`, `declaration_repeats_the_probes_that_a_broken_connection_fails`
and `initialization_finds_peers_whose_deaths_are_not_yet_refuted`.
