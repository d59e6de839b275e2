# A large INSERT in a read-only transaction advanced a permanent sequence

**Found** by a model tester of the SQL fixes, just after read-only transactions were allowed to write temporary tables.
`INSERT ... SELECT` of 120,000 rows into a temporary table with the default `nextval('permanent')` succeeded and drew
120,000 values. PostgreSQL, and SideDB below the row budget, give `25006`.

**Cause.** The check was in `nextval()`, which a load does not call: it reserves its values.

**Fix.** The primary applies the same check to each sequence of the statement before it prepares the load.

**Cost.** Such a statement is refused even if its query has no rows.

**Test.** `test_large_read_only_insert_advances_only_temporary_sequences`.
