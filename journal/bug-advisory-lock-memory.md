# Advisory locks were outside the memory budget

Found by a model tester of resource limits. Each session could hold 8.5 MiB of them.

**Fix.** Beyond its first 64 locks, a session reserves their memory from the quota of writes and row locks, and gets
`53200` if that is exhausted.

**Test.** `test_advisory_locks_count_toward_memory_bytes`.
