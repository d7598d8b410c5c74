# A hung open of a file stopped the whole peer

**Found by** a developer (a model), as the rest of [the hung read](bug-hung-read-stops-peer.md).

**Cause.** The peer's thread opened a file before it passed the read to a worker. It also waited for the lock of the file cache, which a background job held during its own open.

**Fix.** The worker opens the file too, and no open holds the lock. A file enters the cache only if none was closed meanwhile, since its name may have been replaced.

**Cost.** A read of a file outside the 24 open ones takes two thread switches, even if its pages are cached. I did not measure that.

**Test.** `read_times_out_on_a_hung_open` was expected to fail, and now also checks the retry.
