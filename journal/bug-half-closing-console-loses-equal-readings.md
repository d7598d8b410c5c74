# A half-closing console loses equal readings

**Found by** an independent tester (a model). A console sent FIN 250 ms after each request, read only the status line, and closed. With delayed TCP acknowledgements and writes of 0.6 s,
40 equal readings with `dateutc=now` got 200, and two runs stored 33 and 36. Release d77054e3 stores all 40. A console that reads the whole response is not affected.

**Cause, from reading.** The peer sees a FIN, writes the 200, and gets a reset and no acknowledgement. `poll_deliveries` counts that 200 as undelivered, so the next equal reading is taken for a retry.

**Open.** The socket shows the same sequence for a console that has timed out and closed. Counting a reset after a FIN as a delivery would store that console's retries twice, which
`retry_without_a_time_is_stored_once_after_a_timeout_of_its_console_and_a_restart` forbids. No fix was tried.

**Test.** None. The reset must precede the kernel's delayed acknowledgement, which a loaded machine does not guarantee.
