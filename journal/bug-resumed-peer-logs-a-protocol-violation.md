# A resumed peer logged a protocol violation

Found by an independent tester (a model): after a pause, a peer warned of an "answer to unknown call_id".

A peer that notices its pause closes its connections, which fails their calls. Each driver then read its socket once more before it saw the closure, and found the
answers that had arrived during the pause. Only the log was wrong. A closed connection now ignores answers.

The test is `answer_that_follows_the_closure_is_no_protocol_violation`.
