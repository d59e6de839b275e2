# Two single-row inserts deadlocked

**Found** by a model tester of transactions. With different `ON CONFLICT` arbiters, 13% of the pairs ended with `40P01`.
`DO NOTHING` also skipped a row that was being deleted, and kept locks on rows that it had skipped.

**Cause.** An arbiter's unique value was locked before the primary key, and any other value after it.

**Fix.** Every insert locks its key and then the values in index order. If a conflicting row has appeared meanwhile, it
releases those locks and starts again. `DO NOTHING` waits for a transaction that removes the row or its value, and
releases its locks when it skips.

**Cost.** A row that `DO NOTHING` skips because of a unique index takes two index lookups instead of one.

**Test.** `test_single_row_inserts_with_different_arbiters_do_not_deadlock` and
`test_overlapping_statements_match_postgres`.
