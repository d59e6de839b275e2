# A large UPDATE after DDL left generated columns unchanged

Never released. After `BEGIN; ALTER TABLE t ALTER a SET DEFAULT 0; UPDATE t SET a = -k`, a stored column `g AS (a + k)` kept its old value, and so did its index
entries. A CHECK or foreign key that the new value violated raised no error. A comparison of 63 such transactions with PostgreSQL found it.

**Cause.** The statement is a load in mode `update` into a staging copy. That mode recomputes the generated columns whose inputs it sets, and the staging table's layout
had each column's expression, but not its inputs. All earlier users of the layout wrote whole rows.

**Fix.** `make_staging_layout()` copies `generation_columns`.

**Test:** `test_update_recomputes_generated_columns` in `tests/cluster/test_large_writes_after_ddl.py`.
