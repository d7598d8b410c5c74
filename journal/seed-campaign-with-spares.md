# The first campaign with spares

A developer (a model) ran it at a92d2a4 with the `sim` profile, on a machine whose load average reached 400.

| Run | Result |
| --- | --- |
| The 322 scenarios with seeds 0 to 19 | All passed. A seed took about 600 CPU seconds. |
| Seeds 9,100,000 to 9,101,561 | 9 of 1,562 failed, none with a safety violation. There was no time for the rest of 3,000. |
| The scenarios with seeds 20 to 99 | Not run |

The `sim` and `dev` profiles gave equal trace hashes on 3 seeds. Those runs were too short to compare their speed.

| Seed | Violation | Cause | At a851c49 |
| --- | --- | --- | --- |
| 9100146 | `RequestHang` of a proposal | [Checks of peers expired in their queue](bug-peer-checks-expire-in-queue.md) | Passed at 9e478b2 |
| 9101116 | The same | Not traced | Passed |
| 9100552 | The same | Not traced | The rerun was stopped before its end |
| 9100213 | `NoRecovery` | [A restored predecessor](bug-restored-predecessor-blocks-recovery.md) | Passed at 9e478b2 |
| 9100804 | `RequestHang` of a clear | [It started again at each epoch](bug-clearing-restarts-at-each-epoch.md) | Passed |
| 9100773 | The same | Not traced | Passed with the fix of 9100146 alone, and with that of 9100804 alone |
| 9100721 | `NoRecovery` | [Unused space in a full network](bug-full-network-leaves-space-unused.md) | Open then, and passes with its fix |
| 9100693 | `RequestHang` of a batch | [It was sent to each new holder](bug-batch-resent-to-new-holders.md) | Open |
| 9101255 | The same | Probably the same. Its 895 kB were acknowledged after 8.9 timeouts, beside 48 descriptors. | Open |
