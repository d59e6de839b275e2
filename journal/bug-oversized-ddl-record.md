# A transaction with much DDL aborted the primary

**Found.** By a model tester of the log, and in a model's review. Comments of 8 MB on one table failed a check at
`COMMIT`, and the retry ended the standby too.

**Cause.** Each statement added the table's whole definition to the commit record, whose size was only asserted.

**Fix.** Consecutive definitions of one table replace each other, unless a savepoint or a new or dropped index or
constraint lies between them, so this transaction commits. Beyond 128 MiB of changes, a statement fails with `54000`. So
does a commit that grows the catalog beyond 256 MiB: above 1 GiB, no new primary could have read it.

**Tests.** `tests/cluster/test_catalog_size.py`.
