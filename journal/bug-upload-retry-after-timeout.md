# The retry of a console that had timed out was stored again

**Found by** a reviewer (a model), who refuted a part of the [proof for lost replies](indistinguishable-executions.md#a-lost-reply-to-an-upload).

**How it showed.** A console sent an upload with `dateutc=now`, closed its connection during a slow write, and repeated it. Both were stored.

**Cause.** The spool ends an upload's retries before it sends the 200. A write to a socket succeeds although its client has closed it, so the peer never learned that the 200 was lost.

**Fix.** The listener asks the kernel whether the response is acknowledged (`TIOCOUTQ`). If it is not, the upload has got no 200, and an equal one within the retry period is its retry, as
after a 503. That covers a close, a reset and a link that has failed. The entry also returns to the spool's file, for a retry after a restart. Two ordinary clients look similar:

| Client | What tells it apart |
| --- | --- |
| One that closes after each request, and never retries | It does not wait. An upload is a retry only if it, or the one before, kept its connection for 200 ms. The second alone would not do: a peer that was paused reads a request and its FIN together. |
| One that reads only the status line, and so resets the connection before its delayed acknowledgement | Its reset follows the response, and no FIN precedes it. |

| Other option | Why not |
| --- | --- |
| Take a FIN for a timeout | Clients that half-close read their responses. |
| Wait for a reset | A link that has failed sends none. |
| End the retries only after the acknowledgement | A crash in between would take the next equal reading for a retry, which [was a bug](bug-upload-after-restart-taken-for-retry.md). |
| Set the equal upload aside | Each timeout would need an operator. |

**Cost.** A console that times out and never retries loses an equal reading within 30 s, as it does after a 503. One `unsafe` call, on Linux only. A retry can wait up to 1.2 s for the verdict.

**Tests.** `retry_without_a_time_is_stored_once_if_its_console_closed_before_the_200`, the one after it, and `equal_readings_of_a_console_that_reads_no_response_are_all_stored`.
