# A large write checked disabled foreign keys, and unchanged NOT VALID ones

A model tester of large writes read it in the code, and the test reproduced both. After `DISABLE TRIGGER ALL`, a large `INSERT` failed with `23503`.
So did a large `UPDATE` that left the key of an old row without a parent as it was.

Cause: the load checked every foreign key on every row that has one of its columns, as `sidedb load` does.

Fix: the load of a statement skips the keys of a table that has them disabled, and their actions no longer prevent it. For a `NOT VALID` key, an
`UPDATE` checks only the rows whose key differs from the stored one. `sidedb load` and `COPY` on the scan endpoint are unchanged.

Cost: an `UPDATE` that writes a column of a `NOT VALID` key reads its old rows once more.

Test: `disabled_foreign_keys` and `unchanged_orphans` in `tests/cluster/test_large_statement_results.py`.
