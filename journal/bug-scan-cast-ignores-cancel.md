# A long cast in a scan ignored cancel and timeout

**Found by** a model tester of the fix for the same bug on the primary.

**Effect.** A cast of one text to a large `numeric[]` still used the worker's threads 26 s after `statement_timeout`.

**Cause.** Conversions of arrays and `jsonb` asked only the thread's `Computation` for an interrupt, and DuckDB's tasks
have none.

**Fix.** During a routine, they also read the interrupt flag of its query.

**Test.** `test_long_cast_ends_on_cancel` in `tests/cluster/test_scan_resources.py`.
