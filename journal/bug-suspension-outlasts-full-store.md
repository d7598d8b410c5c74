# A handoff waited 20 minutes after its receiver was full for a moment

A developer (a model) found it in a seed of the simulator.

**Cause.** A job that a full store refuses is suspended until a survey shows a change, or for 400 T. If the store was full only
between two surveys, none showed a change. The exchange of entries and a holder's own repair had the same fault.

**Fix.** A pass that lacked space has its own result. Its suspension ends after 16 T, and that timeout doubles up to 400 T.
A job that lacks sources keeps the long timeout, because surveys do show the return of a source.

**Cost.** A receiver that stays full is offered 4 more batches in the first 400 T.

**Test.** The scenario `handoff_resumes_after_its_receiver_was_full_between_two_observations` failed before the fix. No test covers
the other two jobs.
