# A DNS outage disabled the commands of a running peer

**Found by** an independent tester (a model), with real processes.

**How it showed.** While the `advertise` name of `config.toml` did not resolve, `status`, `leave`, `invite`, `doctor`, `confirm-move` and `systemd-unit` exited with 1.

**Cause.** They read the data directory from that file with the parser of `dorado node`, which resolves every address.

**Fix.** They omit an address that does not resolve. None of them uses the addresses of the file.

**Cost.** None. They still wait for a slow resolver.

**Test.** `commands_work_although_host_names_of_the_default_file_do_not_resolve` failed before the fix.
