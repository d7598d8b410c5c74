# A write that had waited counted holders that were lost

Found by an independent tester (a model), on real peers.

## Symptom

With 2 holders stopped and 1 paused, a put waited with 11 answers. Three of those holders were erased, and the paused one
resumed. The put got `durable_fragments: 12` although 9 fragments existed, and it superseded a readable value.

## Cause

The store round's count only grew, and the commit round ignored failures at holders that the store round had counted. The
commit round of a delete had the same fault.

## Fix

A round records when each holder answered. An answer older than a sixth of the failure timeout no longer counts, and its holder is
sent a request without rows. Only the same process, still synced at the same epoch, answers that. The check runs before the commit,
so that an undecodable value supersedes nothing, and again before the acknowledgement. An answer to the commit renews a holder's
answer, and a failed commit cancels it. The allowed age doubles at each repetition, so holders of different speeds cannot keep a
write repeating.

A developer (a model) found that a paused coordinator dated the answers in its socket buffers by the time at which it resumed, and
committed a value with 9 fragments. A round now notices a pause by its overdue stall timer, and dates the awaited answers by that timer.
Those holders are then asked again. A pause of under a second, or a suspension that stops the monotonic clock, can go unnoticed.

## What no protocol can fix

A disk that is lost silently within the allowed age is still counted. Take any run with 12 reachable holders that acknowledges a put,
and destroy one disk just after its holder's last message before the acknowledgement. The coordinator receives the same messages at the
same times, so it acknowledges again, with 11 fragments. A further round only moves that last message. Requiring 13 answers would refuse
writes with 2 holders down. Such a loss is the first of the 2 that the value survives, exactly as if it had come just after the reply.

## Rejected attempts

- Waiting for 12 answers to the commit. It slows every put, comes after the entry is written, and that round can wait too.
- Repeating the whole request. Deletes on a simulated slow uplink then took more than twice as long.

## Cost

A write whose answers are more than 0.5 s apart takes up to two more round trips. A write with exactly 12 holders is refused if one
fails between its rounds. No message or format changed.

## Tests

The scenarios in `stale_answers.rs`. `put_is_not_acknowledged_after_a_holder_is_lost_silently_just_after_its_answer` is expected to fail.
