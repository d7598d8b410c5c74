# `import --overwrite-unavailable` replaced a value whose holders were only silent

**Found by** a reviewer (a model), by reading. With 5 holders paused and replaced, the import replaced an intact correction with the backup's older reading.

**Cause.** It took `GET /v1/unavailable` for proof. That only shows that too few fragments arrived in time.

**Fix.** It lists those keys again with `confirm=true`, for which the peer collects the evidence that `unavailable clear` needs. The import stops if
that fails. An older peer rejects the parameter.

**Cost.** One more listing for a batch with such rows. While peers are silent, the operator needs `close-loss --force` first, or `--overwrite`.

**Test.** `backup_does_not_replace_an_unavailable_value_whose_holders_are_paused`, with real peers.
