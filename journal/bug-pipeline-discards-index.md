# A pipeline lost all but its last index

Found by a model tester of transactions. Two `CREATE INDEX` on a large table before one Sync were acknowledged, and only
the second existed. `DROP INDEX CONCURRENTLY` could roll an earlier index back in the same way.

**Cause.** An online build restarts the transaction if that has no snapshot yet, and left its own last transaction
without one.

**Fix.** That transaction takes a snapshot. As in PostgreSQL, a `CONCURRENTLY` statement now fails
with `25001` after another query of its pipeline.

**Cost.** A second plain `CREATE INDEX` of a pipeline makes writers wait, as it does in a transaction block.

**Tests.** `tests/cluster/test_large_table_sessions.py`.
