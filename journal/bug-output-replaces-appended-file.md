# `--output /dev/stdout >> FILE` erased the file

**Found by** an independent tester (a model). The exit code was 0.

**Cause.** The path resolves to a regular file, which was replaced by a rename.

**Fix.** The paths of descriptors are streams.

**Cost.** None.

**Test.** `test_output_to_a_descriptor_keeps_the_contents_of_its_file` in `python/tests/`. It failed before the fix.

A developer (a model) later erased the file through a symbolic link to `/dev/stdout`, as containers have for their logs.
A link to the directory `/dev/fd` did the same. The list of path prefixes is gone: the directory of each link is resolved, and
compared with `/proc`. The test is `link_to_a_descriptor_keeps_the_contents_of_its_file`.

An independent tester (a model) found three more forms. `import --report /dev/stderr` truncated the log. A descriptor that was opened again had
its own offset, so the shell's next write overwrote the export: standard output and error are now duplicated. A link to an absent file was replaced
instead of followed. The tests are `test_report_to_a_descriptor_keeps_the_contents_of_its_file`, `test_output_to_a_descriptor_shares_its_offset` and
`link_to_an_absent_file_creates_that_file`, which failed before the fix.

Following links myself bypassed `fs.protected_symlinks`, as a further tester (a model) read. Any error but an absent file now ends the export.
`link_that_the_kernel_does_not_follow_is_an_error` failed without that.
