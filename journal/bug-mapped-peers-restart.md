# Peers with port mappings never found each other after a power cut

Found by an independent tester (a model).

## How it showed

Four `mapped` peers were the only relays. All machines and routers lost power. After 140 s no peer had a connection, and
no router had been asked for a mapping.

## Cause

A mapping was requested only after a failed probe. A probe needs a peer that can be dialled, and none could be before it
had a mapping. The same held if only the routers restarted.

## Fix

A peer that has dialled, and has had no input on a direct connection for 2 silence timeouts, requests its mapping anew.
It repeats that with a backoff of up to 8 timeouts. The first peer to be dialled takes that address, and probes the
others.

The first version released the old mapping before each request. An outage of the provider would then have cost a peer
the only port that others know.

The report suggested saving the mapped port, but the library cannot request a given public port. If every router grants
another port than before, as is likely over UPnP, the remembered addresses lead nowhere, and a join address is still
needed.

## Cost

A peer that is cut off sends requests to its router, even if it needs no mapping. `--no-port-mapping` turns them off.

## Test

`mapped_peers_restore_the_network_after_their_routers_lose_power` in `crates/dorado-bench/tests/nat.rs`. Its first form
restarted the routers at once. That passed without the fix, so it now waits until every peer has noticed the outage.

`mapped_peer_requests_its_earlier_port_after_a_power_cut` is expected to fail. It shows the cause of the open case on one
peer, whose router would grant the earlier port on request.
