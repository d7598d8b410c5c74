# A policy could outgrow the admin request

An independent tester (a model) suspended stations with long names until the signed policy exceeded the body limit of 64 KiB. Each failed command had
recorded its policy, so every later `suspend`, `resume` and `rate` started from one that was too large.

A policy is now valid up to 49,000 bytes, which is checked before it is recorded. An invalid record is ignored, because no peer can have it.

Test: `suspension_beyond_the_size_of_a_policy_blocks_no_later_change`.
