# Small faults of the HTTP API

**Found by** independent testers (models). The last two were found by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A get with a false `If-Match` returned the value. | Only writes parsed the conditions. | 412 and 304, as in RFC 9110. A 304 still reads the value from the holders. | `get_returns_a_value_only_if_its_headers_match` |
| A suspended station's batch got 200, with an error for each write. | The route checked only the scope. | A batch of which every write is forbidden gets 403. | `batch_of_a_suspended_station_is_forbidden` |
| At the connection limit, `/health` and the dashboard got 401. | The refusal checked the token first. | It checks none. | `connection_beyond_the_limit_is_refused_until_another_closes` |
| A batch could get 503 `overloaded`, which promises that nothing was written, after its index keys were written. | Index keys and writes are two batches, and the second one's refusal became that of the request. | Its writes are `unavailable` then. | `batch_is_overloaded_only_before_its_index_keys_are_written` |
| A table aborted the peer if no thread could start. | Tokio's blocking pool panics if it has no thread and cannot start one. | Conversions have their own pool. Without any thread, the caller runs the job. | `job_runs_although_no_thread_can_start` |

The last two tests use new interfaces, so they could not run on the old code. The store's own blocking jobs still use Tokio's pool.
