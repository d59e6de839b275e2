# A change of a column's collation kept its expression indexes

**Found** by a model tester of SQL. After `ALTER COLUMN ... TYPE` removed `COLLATE "C"`, a search through an index on `lower(email)` missed a row with a non-ASCII letter, and the unique index admitted a duplicate.

**Cause.** `change_column_type()` rebuilt such an index only if the type id changed. The collation also decides the results of `lower`, `upper` and `ILIKE`.

**Fix.** It compares the collation too, for expressions and predicates. A change of the modifier that alters a value rewrites the table anyway; `numeric` and `char(n)` were compared with PostgreSQL. Checks were already validated again, and views and
generated columns refuse the change. A trigger's `WHEN` did not: its text was bound again with the new type, so `NEW.id > '9'` could become a comparison of text. That change now gives `0A000`, as in PostgreSQL.

**Test.** `test_expression_index_follows_a_changed_collation`, and `tests/sql/changed_definitions.sql`.
