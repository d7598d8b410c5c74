# A put was refused while it was transferring

Independent testers (models) found two forms on real peers. After one connection reset, a put of 16 MiB timed out while it used the
whole uplink. On an uplink of 512 kbit/s, half of all puts of 500 kB timed out without any fault.

**Causes.** A resent request never counted as progress, so that a refused write would time out. And the transport counted a chunk
when it entered a socket buffer. Fourteen buffers took the whole value at once, and then drained unseen.

**Fix.** A slot's first three resends count as progress, if they follow a transport error. While a message is arriving, its receiver
sends a credit of 0 bytes at each tick, which the sender counts as progress of its large calls. Ordinary credit could not serve,
because a receiver grants all of it at the first chunk.

Reads had the same fault: ten responses of one chunk each took longer than the timeout, and none was progress. A response of
2 KiB or more now counts if it was slow. The scan at the end of `run_with_slow_peer` tests that.

**Cost.** One header per tick on a connection with a partial message. A large call that is never answered may time out up to 32 ticks
later, if other messages are arriving on its connection. A receiver of the previous release sends no report, and such a sender
ignores it.

**Tests.** `large_put_outlasts_its_timeout_after_a_connection_reset` and
`request_in_socket_buffers_makes_progress_while_it_is_received`.
