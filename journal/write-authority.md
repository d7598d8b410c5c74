# Write authority that holders check

## Problem

One token, which every peer had, wrote every key. A station must write only its own keys, and a
volunteer's peer must not write merely because it is admitted. Holders are volunteers too, so whatever
they are sent must be useless to them. A put of 250 B sends each holder about 100 bytes, and an Ed25519
verification costs about as much as a holder's whole share of such a put.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What holders are sent | A proof: the root's grant, and the credential's signature of the coordinator's peer id. | The root-signed token itself: each of 14 holders could replay it. A signature for each write: 14 verifications per put. The scope in the peer's certificate: one peer serves several stations, and a new scope would need a restart. A table of stations at each holder: linear in the network. |
| Where the proof travels | In the store request, for the first tenth of a failure timeout, and again after 20. | A message of its own: it can be overtaken, and it is one more kind of request. Every request: 165 bytes would more than double a small one. |
| Which round is checked | The store round. | The commit round too. See below. |
| A console's short password | The peer that it uploads to keeps the credential. | Deriving the key from the password, with the grant stored in the network, so that any peer could take any station's uploads. That needs a reserved key space and a read before the first write, sends the password in clear to strangers, and cannot work for an Ecowitt `PASSKEY`, which is not chosen. |

**A wrong first idea.** The coordinator was to mark a holder as knowing the proof when that holder
answers. But a write returns after 12 answers and drops the rest. The slowest holder would be sent the
proof for ever, and after an eviction it would ask for it for ever, unheard, and miss every fragment.
Marking by time needs no answer, and bounds the second case to 20 failure timeouts. A holder that lacks
the proof gives the answer that already meant "send it again in full", so the round needed no new state.

**Why commits are not checked.** A reader's write-back and anti-entropy commit entries with no
credential, and a holder cannot tell those from invented ones. It could ask the other holders, at a round
trip per write-back. That would stop nothing: descriptors are not signed, so a peer that is willing to
invent a commit can as well publish a descriptor that names itself. Stopping liars takes signed values
and signed reconfigurations, which is 64 more bytes on an entry of about 30. The threat model says so.

**Refusals.** Rounds retry every failure until their timeout, so a coordinator that had missed a
revocation would have reported 14 unreachable holders after 4 s. A round now ends once 3 holders forbid
it. The result is 403 only if the write has no entry yet. Otherwise an earlier epoch may have committed
it, and it is a 503.

## Cost

`dorado-bench throughput --peers 20 --operations put --concurrency 64 --rounds 1 --stations 20
--scan-length 100`, on tmpfs, release builds without LTO, alternately, on 32 cores with a load average
near 50 from other jobs. CPU time of all peers per put of 250 B, in µs:

| Commit | Runs | Median |
| --- | --- | --- |
| Before, 3c15d9f | 2499, 2484, 2307, 2210, 2385, 2539 | 2435 |
| After, 42c48e0 | 2599, 2474, 2496, 2273, 2341, 2480 | 2477 |

The first three pairs ran in this order, and suggested a loss of 14 to 38% of throughput. In the reverse
order the next three suggested a gain of 15 to 67%. The number of free cores decided both, so only the CPU
time means anything. In a profile of 49,962 samples, the functions that can be attributed to the checks
have about 0.1%, and all polling of `Notify`, which includes each connection's wait for a revocation, 0.3%.

## Web pages

A bearer token already defeats a page of another origin, so `Origin` and `Host` are a second barrier.
Accepting only IP addresses and `localhost` would refuse `raspberrypi.local` and the short names of a
LAN. DNS rebinding needs a name that the attacker can register, so only such names need `--api-host`.
