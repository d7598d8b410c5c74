# A peer never joined from the LAN of its join peer, or after a refused probe

Found by an independent tester (a model).

## How it showed

A second machine behind the router of the first peer stayed at `reachability: unknown`. So did about half of 26 peers
that started together through a peer with `--max-connections 32`.

## Cause

After a probe without a result, the peer forgot its only helper and waited for a new dial. None came, because the
connection stayed open.

## Fix

A helper that refuses, or that sees a private source, is kept. The peer tries the others, and then all of them again
with a backoff. The search for a relay does the same. A helper on the same LAN serves as the relay until a probe has a
result. A peer with an open dialled connection always counts as a possible helper.

## Cost

A peer whose only helper is on its LAN asks it again about every 4 silence timeouts.

## Test

`nat::refused_probe_is_repeated_on_the_open_connection` and `nat::only_helper_becomes_the_relay_of_a_peer_on_its_lan` of
the transport.
