# `--output /dev/stdout >> FILE` erased the file

**Found by** an independent tester (a model). The exit code was 0.

**Cause.** The path resolves to a regular file, which was replaced by a rename.

**Fix.** The paths of descriptors are streams.

**Cost.** None.

**Test.** `test_output_to_a_descriptor_keeps_the_contents_of_its_file` in `python/tests/`. It failed before the fix.

A developer (a model) later erased the file through a symbolic link to `/dev/stdout`, as containers have for their logs.
A link to the directory `/dev/fd` did the same. The list of path prefixes is gone: the directory of each link is resolved, and
compared with `/proc`. The test is `link_to_a_descriptor_keeps_the_contents_of_its_file`.
