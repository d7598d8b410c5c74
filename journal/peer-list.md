# Listing 40,000 peers by owner

## Problem

The census gave totals, but nobody could see whose peer was failing. No peer may keep a list of all the others.

## Options

None of the rejected options was built.

| Option | Why not |
| --- | --- |
| The selected peer calls every peer | 40,000 handshakes at 50 dials a second take 13 minutes. |
| Each peer writes a heartbeat key | Peers have no right to write, and the keys would need hiding from scans. |
| Invitation and time in every gossiped record | A time changes every record constantly, so gossip would never be idle. |

Chosen: the census tree over one interval of ids at a time. Ids are hashes, so an interval of 500/N of the id space has about
500 peers, and a page's size does not depend on N. Each peer remembers the invitation and the last gossip of up to 256
partners, and reports those that have failed. Names stay in the operator's ledger, so volunteers do not learn each other's.

With 198 processes on loopback the list took 0.05 to 0.12 s, with routing tables of 64 or 1,024 peers. Right after 20 were killed it listed all 20 as absent,
and named 18 or 19, and 6 s later all. For up to 4 s after the cluster had started, it omitted up to 5 peers that gossip had not yet spread.
Enrolling 500 volunteers took 0.8 s.

An enrolment code is an invitation code and a credential joined by a dot. A new kind of code would have needed its own
format, checksum and redaction.
