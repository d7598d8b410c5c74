# Limits for each station

## Problem

In a trial, one station filled a network and stopped every other station's uploads. The only remedy was a permanent
revocation. A limit must hold whichever peers take the requests, must cost nothing for writers without one, and must
let a spool drain after an outage.

## Where the account lives

None of the rejected options was built. The factors are by calculation.

| Option | Why not |
| --- | --- |
| A bucket at each coordinator | N entry peers give N times the rate. |
| A bucket at the holders of each written range | A flood splits its own range, and each new set of holders has a full bucket. Holders also run dry at different moments, so a write gets 5 or 9 fragments, which use tokens and are garbage. |
| One accountant, such as slot 0 | With sessions of 3 hours, a daily bucket would be refilled 8 times a day. |
| Holders grant if the bytes fit, and a majority decides | Each grant is charged at only over half of the holders, which allows up to twice the bytes again. |
| Write first, report later | The overshoot grows with the number of coordinators, and a 16 MiB value passes any rate. |

Chosen: the 14 holders of the key `{station}/` charge every request in full and report the overdraft, and the coordinator
then settles at what was available. All holders thus charge the same bytes. A reservation has an id, and a message
sets its amount, so a round's retries and a settlement that overtakes its request change nothing. The coordinator
takes the second-highest of 9 answers: new holders report too little, and one that missed a settlement too much.

A wrong first design computed `Retry-After` and the coordinator's pause from the reported overdraft. Ten concurrent
requests inflate that up to tenfold until they are settled, which would have blocked a station for days. Both now
depend only on the refused bytes.

A lease of up to a quarter of what a coordinator has used, and 1/64 of the rate, saves the round for a console that keeps
using one peer. A fixed lease would waste the rate of a station that writes once through each of many peers.

## New holders

I expected the second-highest answer to carry the account through changes of holders. It did not: with 40 peers, 1 MB ranges and
a rate of 2 MB in 20 s, the first 20 s of a flood through ten peers stored 5.6 MB, and later ones 4.0 MB. The flood splits and moves its own
range, and a new holder only counted what was granted after it had joined. Now every reservation is settled, and the settlement has the
usage that the holders reported. That excludes unsettled reservations, which would inflate it. Six floods of 20 s then stored 2.0 to 3.94 MB.

A refused put also passed the coordinator's admission first, so it took turns from other writers. A coordinator that has just been
refused now answers before that. With both changes, on a shared machine at a load of 100 to 120 on 32 cores, the p99 of 20 other stations' uploads was:

| Flood | Three runs, in ms |
| --- | --- |
| None | 21.4, 22.7, 27.5 |
| 450 requests/s, 90 times the rate | 42.7 (while its range first split), 26.7, 26.4 |
| Ten closed loops, 27,000 requests/s | 36.9, 37.4, 54.4 |

No upload failed. A rate limits what is stored, not the processor time of reading and refusing a request at the entry peer.

## Outages

The spool repeats a write every 2 s. If each attempt were charged, an outage would use the whole rate and the spool could
not drain. Refunding every failed write is no answer: a client with a timeout of 1 ms would write for free. So the charge becomes
final when the write proposes its entry, which is when it can first take effect.

## Formats

A grant without limits is encoded as its scope was, and one with limits as a fourth variant. Released tokens and
logins therefore verify unchanged. Suspensions are in the signed policy, not among the revocations, because those merge
by union and cannot be undone. There is no built-in default rate: the design load is 6.5 GB a day for a station, and a
console sends a thousandth of that, so no one value is safe for both.
