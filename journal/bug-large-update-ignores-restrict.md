# A large UPDATE ignored ON UPDATE RESTRICT

Never released. With a child that references `t (a)` at 500 with `ON UPDATE RESTRICT`, a large `UPDATE t SET a = a - 1` succeeded, with or without DDL before it. The
child then referenced another row. PostgreSQL gives `23503`. A comparison of large writes with PostgreSQL found it.

**Cause.** A load checks foreign keys against the rows that it leaves, which is `NO ACTION`. `RESTRICT` also forbids that another row takes over the value.

**Fix.** The statement fails with `54000` if it sets such a column or an input of it, as it does for `CASCADE`. Enforcing the action would need the old and new value of
each row. A `DELETE` cannot hand a value to another row, so it still runs. `sidedb load` keeps its documented rule that only the result counts.

**Test:** `test_update_of_a_restricted_key_is_refused` in `tests/cluster/test_large_writes_after_ddl.py`.
