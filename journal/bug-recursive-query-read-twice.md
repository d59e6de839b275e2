# A second reader restarted a recursive WITH query

**Found** by a model tester of values. Nodes ended with SIGSEGV, or returned wrong rows.

**Cause.** The recursion's own iteration slot counted as an outer value of the query. A second reader therefore found
the rows outdated and replaced them, and the first reader continued beyond the end of the new buffer. That memory had
been freed and all sessions share the heap, so it could hold another session's values.

**Fix.** The iteration slot is no dependency of its own query. A correlated recursive query starts again with each
execution of its owner, together with every paused reader of it. The scan also compares its index with `>=`.

**Test.** `tests/sql/repeated_evaluation.sql`.
