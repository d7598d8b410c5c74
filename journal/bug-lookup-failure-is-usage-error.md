# A peer that started before its DNS was never restarted

**Found by** an independent tester (a model), with the guide's first peer and a failing resolver.

**How it showed.** The peer exited with 2, after which its systemd unit does not restart it. A network with that one relay stayed down.

**Cause.** The flags' parser resolves `--advertise`, so a failed lookup was a usage error. The same held for `--listen`, `--api` and `--uploads`.

**Fix.** A failed lookup exits with 1, from a flag or from the configuration file. The unit then retries every 10 s. Waiting inside the peer
was rejected, because a mistyped name would then hang a start by hand.

**Cost.** systemd also retries a mistyped name.

**Test.** `failed_name_lookup_is_no_usage_error` failed before the fix.
