# The network split when its first peer changed address

Found by an independent tester (a model).

## How it showed

One public peer was the relay of 15 peers behind NATs, which had joined through its host name. It restarted at a new
address, and DNS followed. The 15 never found it. Those that restarted formed a second ring with it, and with 8 peers in
each ring every request failed.

## Cause

A peer resolved its join names again only while it knew no other peer. Punched connections kept the 15 in touch without
a relay. A new seed address was also called only by a rare random ping.

## Fix

A peer resolves its join names for as long as it runs, and calls a new address at the next gossip tick. While it has no
relay, it resolves them every 5 s, and calls four seeds in each failure timeout. Resolving only without a relay would
have missed two rings that both have public peers. Lookups run on a thread of their own, so that a silent DNS server
does not delay the store.

## Cost

One DNS query a minute for each join name, and one more call to each join address a minute after the start.

## Test

`join::tests::peer_that_knows_others_follows_its_join_name`, and the scenario
`rejoining::peer_that_knows_others_contacts_a_new_join_address_at_once`.
