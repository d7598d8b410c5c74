# Revocation without an online authority or a clock

## Problem

A leaked invitation was valid for the life of the network. Expiry is no answer, because home machines
have wrong clocks and the root key is offline. A revocation must reach peers that were asleep, survive
restarts, and cost an idle peer almost nothing.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Format | Each revocation is signed by itself, and sets merge by union. | One signed list with a serial number, as an X.509 CRL. It needs one verification instead of one each, but every change resends the list to every peer, and an operator who restores a backup signs a second list with a used number. |
| Detection | A digest in each gossip reply: 1 byte while the set is empty, and at most 10. | A periodic exchange with a random peer: a handshake each time. Revocations as keys in the store: a read on every handshake, and a revoked holder could withhold them. |
| Reconciliation | 256 buckets with a digest each, in both directions. | The whole set on a mismatch: 73 bytes times every revocation, for each new one, at every peer. |
| Closing connections | Each connection's task also waits for the revocation of its peer or invitation. | A sweep of the pool: it misses a connection that has passed verification and is not in the pool yet. |

A message is cut at a bucket boundary, in bucket order. Cutting the list at a count, in subject order,
would resend the same prefix for ever once the differing buckets held more than one message.

The set is the one thing per peer that is not bounded. Only the root key can grow it.

## What was easy to get wrong

- The verifier builds a path from any of the intermediates that a peer sends. Taking the first for the
  invitation would let a revoked peer put another invitation's public certificate in front of its own. A
  chain must now have exactly one.
- In TLS 1.3 the dialler's handshake ends before the server has seen its certificate. So the alert that
  says "revoked" arrives in the connection's driver, not in the handshake, and is translated there.

## Spread

In the simulator, three revocations reached all of 1,000 peers in 4.7, 4.1 and 4.1 s with the default
failure timeout, of which pings take a third. Forwarding a revocation at the next tick, as routing changes
are, would be faster. It was not built, because 3 of 14 holders already stop a write.

On 100 processes (a debug build, tmpfs, 32 cores with a load average above 60), `dorado revoke` took 15 to
24 ms, and polling found the revocation on every peer after 1.6, 2.2 and 2.1 s. After 2,000 revocations a
new peer had started and learned them all in 0.27 s. An idle peer sent 204 bytes of control traffic a second
with none and 173 with 2,000, so the digest is below the variation between two 10 s samples.

## A revoked peer's log

The first revoked peer that was tried as a user wrote 32 warnings a second, because it kept trying to join
and every refusal was logged twice. Anyone who can reach the port could do the same to any peer. A peer now
logs each distinct warning once a minute, and at most 16 for each statement.

Still open: that peer goes on making about 16 handshakes a second. Its own side of each one succeeds, which
resets the transport's backoff, and the join loop has none.
