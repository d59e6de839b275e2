# A query that was never prepared failed beside ADD COLUMN

**Found** by a model tester of clients. `SELECT *` and `RETURNING *` sometimes failed with "cached plan must not change result type",
in the simple protocol and between the Parse and the Execute of one transaction.

**Cause.** Preparing locked the tables only if DDL had already requested a lock. Other DDL could commit before the execution.

**Fix.** As in PostgreSQL, preparing a statement that returns rows locks its tables and views until the transaction ends.

That begins the transaction, and a model tester of the fix found that `statement_timestamp()` then had the time of a Parse which Flush
had ended long before. A reply now ends the transaction's first command.

**Cost.** One more request for each lock, which the transaction then already holds.

**Test.** `test_parse_locks_the_relations_of_its_result_columns`.

**Scans** take no locks. If the columns have changed, and the session has sent and executed nothing since the Parse, the statement reads the
position at which it was described. The test is `test_unprepared_query_survives_a_new_column` in `tests/cluster/test_scan_cursors.py`.

**Left.** Under `READ COMMITTED`, a scan still fails with `0A000` after `BEGIN`, Parse, Sync and another session's `ADD COLUMN`, as in 0.2.0.
PostgreSQL makes the DDL wait. The primary cannot learn of a scan's Parse, and the described position would lack commits that were
acknowledged before the Execute. That case of `test_result_columns_of_a_parse_hold_until_its_transaction_ends` is expected to fail.
