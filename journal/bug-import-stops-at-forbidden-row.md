# Import stopped at a row that its credential may not write

**Found by** an independent tester (a model). One row of another station stopped every run, before any permitted row was written.

**Cause.** A key outside the scope fails its whole batch with 403, as does a batch of only forbidden writes. The command took each 403 for the end.

**Fix.** It repeats such a batch for each station, and rejects the rows of those that get 403 again. If an empty batch is forbidden too, the credential writes nothing, and import stops as before.
A batch with forbidden and overloaded writes now reports the overload. Results for each write would have changed a documented status of the API.

**Cost.** One request for each station of such a batch.

**Test.** `import_rejects_only_the_rows_that_its_credential_may_not_write`.
