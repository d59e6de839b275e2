# A transaction cannot read a large table that it has rewritten

**Found** as a lead of a model tester. Under `REPEATABLE READ` or `SERIALIZABLE`, a read after the transaction's own `ALTER COLUMN TYPE` fails with
`40001`, and so does each retry. Release 0.2.0 does the same.

**Cause.** Loaders publish the new rows after the transaction's snapshot, at which the new table is not complete.

**Open.** No fix was tried. It needs a second read position for that table, in reads, locks and the validation of a commit. Another SQLSTATE would
only stop the retries. The migration works under `READ COMMITTED`.

**Test.** `test_repeatable_read_transaction_reads_a_table_that_it_has_rewritten` is expected to fail.
