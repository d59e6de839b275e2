# Settings were misread or wrongly refused

**Found.** By a model tester of membership, and in a model's review. `log_disks_can_roll_back = true` was read as 0. The
documented `slow_transaction_ms = 0`, and `chunk_cache_bytes = 0`, the default of 0.1.0, kept every node from starting.

**Cause.** A value that was no integer became 0, and 0 was accepted only where it is the default.

**Fix.** The four switches accept `true` and `false`, and any other value that is no integer is refused. Both zeros are
accepted. A duration is reduced to 31 years instead of overflowing, `thread_count` is at most 4,096, and a small
`log_recovery_grace_ms` no longer cancels `log_disks_can_roll_back = 1`.

**Tests.** `test_zero_and_boolean_settings_have_their_documented_meaning`, `test_a_bad_cluster_file_names_the_cause`.
