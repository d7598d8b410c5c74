# A slow or full disk failed the store while it adopted salvaged rows

**Found by** a developer (a model), from the code.

**Cause.** `adopt_without_region` took every error for a failure of the store, also the read timeout and the full store after which an
ordinary adoption is postponed.

**Fix.** Both adoptions save through one function. The search for rows without a region already repeats.

**Cost.** None.

**Test.** `orphans::tests::adoption_that_the_store_refuses_does_not_fail_it` uses a full store. A read timeout takes the same branch, and has no test.
