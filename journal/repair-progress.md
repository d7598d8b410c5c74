# Repair ends, and then stops sending

## A stall under load

Holders that lack the same values divide them, and each then waits while the others deliver their parts. It took any
drop of its missing count for a delivery. An overwrite or a delete lowers that count too, so two of them a second
stalled the repair of 5,000 keys, and any `leave` behind it, for as long as they lasted.

| Option | Verdict |
| --- | --- |
| A deadline for the whole wait | It bounds the stall, but every repair under load would then wait for all of it. |
| Count the fragments that repair stores | Chosen. Clients do not change that count. |

New writes that two holders keep missing could still cause deliveries for ever. So the wait also ends after as many
deliveries as were missing at its start. With two overwrites a second, the same repair now ends in 1.5 s (one run, debug build).

## Endless fetches

Repair took any live earlier holder as proof that a value might be decodable. It fetched the 9 fragments that existed, in
the most urgent class, dropped them, and did so again every 4 failure timeouts.

| Option | Verdict |
| --- | --- |
| Remember the values that failed | Not built. After a large loss that is memory for every row. |
| Exponential backoff | Not built. Fetches also time out in the congestion of a storm, and a backoff would then delay the repair that matters most. It never becomes idle either. |
| Ask which fragments exist before fetching | Built, but not enough by itself. For small values a list of keys costs as much as the fragments. |
| Suspend a job that is provably blocked, until its range changes | Built. |

A repair is blocked if every source answers, and no lacking value is both obtainable and storable. A failed call
proves nothing, so it is retried as before. The holders are observed before the pass that finds the job blocked, so no
change falls between the two. Handoff and anti-entropy had the same fault against a full receiver, and use the same suspension.

The first version still fetched once per epoch. A new task forgot that its slot was incomplete, and so neither asked the
others nor told them. The state now carries over.

## Repair after the reserve has run out

Six of 24 full peers were killed, and 8 empty ones added. Repair bytes sent per byte restored, on debug builds:

| Version | Runs |
| --- | --- |
| Any slot of a peer without space may move into a reserve | 8.3; 9.5; 6.9 |
| No fragments are sent to a holder without space | 9.1; 10.6; 8.8 |
| Only a slot that lacks fragments may move into a reserve, and it moves first | 3.7; 3.5; 4.1; 3.8 |

Refused deliveries were the wrong guess. A range moves one slot per epoch, and it moved complete slots, in a repair
class, while the slot that lacked fragments waited for its turn.

## Two scenarios that failed at other seeds

Both were faults of the peer, and the scenarios are unchanged.

- Abandoned fragments outlived 10 short epochs at 4 of 24 seeds. A garbage pass that met a holder in the middle of its restart
  removed nothing, but counted as done, so the next try came a whole interval later. It now counts as deferred, and 60 of 60 seeds pass.
- A peer had 135 repair calls in flight, against a bound of 130. Of those, 105 listed loose writes, which 4 permits should limit
  to 56. A new epoch cancelled the task and freed its permit, while its requests stayed in flight. The calls now keep the permit.

## The checks

The swarm had passed because clients stopped before recovery, no peer had a limit, and nothing looked at traffic afterwards.
A load during recovery is not enough to find the stall: a range of a few dozen keys is overwritten completely long
before the timeout. So one check builds a backlog of 480 keys, which stalls for 120 failure timeouts, and allows 60.
Its first form passed with the stall put back. Its own overwrites left loose fragments, whose collection began a new epoch and
so ended the wait.

The idle check runs in every seed. In its first 120 seeds it failed once, with traffic in the class of garbage collection
after more deaths than the protocol tolerates. That pass asked about superseded fragments that only 9 answers can
release, and it now skips a range that is unreadable. Ten seeds with excess deaths did not catch a repair that is never
suspended, because that needs a range with exactly 9 holders left. So one check stops 5 holders on purpose.

Seeds 0 to 59 took 82 million steps with these checks, against 61 million for the released commit. That also includes the
other changes since the release.

## Holders that seemed to stay at an old epoch

The idle check failed at seeds 345 and 413, and the first guess was that 4 or 5 holders never learned a successor. There was
none: the other holders had been restored, and the range was waiting for an operator. [Seed campaigns](seed-campaigns.md) has
the cause, and the other faults that the idle check found.
