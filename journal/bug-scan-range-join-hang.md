# An outer range join that ended early never returned

**Found by** a model tester of the scans.

**Effect.** After a timeout, a `LEFT JOIN ... BETWEEN` kept a thread spinning and its session waiting. Closing a cursor did
the same.

**Cause.** In DuckDB's range join, a thread spins until the others have returned their matches. A thread that was
interrupted, or that waits for the client, never does.

**Fix.** The matching phase of an outer range join runs on one thread. Nested loop and range joins also check for an
interrupt while they search for a match; one had ignored a timeout for 4 s. So does the join of an `ANY` or `ALL`
comparison, which a later model tester saw end 25 s after its timeout.

**Cost.** That phase, and the operators in its pipeline, use one thread of each worker.

**Test.** `test_outer_range_join_ends_before_its_last_row` in `tests/cluster/test_scan_resources.py`.
`test_join_without_matches_ends_on_cancel` there counts the worker's CPU time after a cancel. Without the interrupt checks,
the nested loop join used 41 s, and the range join had not ended after 130 s.
