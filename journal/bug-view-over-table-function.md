# A view over a function of a table's rows followed that table's columns

**Found** by a model tester of SQL. After `ADD COLUMN`, each read gave `XX000`. After a column was dropped and another added, the view returned the new column's values under the old name.

**Cause.** A view is stored as text, with the columns of each relation that it names. Nothing recorded the columns of a row type.

**Fix.** A row type is recorded like a relation, with an empty name. A function in `FROM`, `(record).name` and `(record).*` bind through that record, the columns that they use block `DROP COLUMN` and `ALTER TYPE`, and `pg_get_viewdef` prints
aliases for renamed and added ones. The whole row of such a function has the table's row type and current columns, as in PostgreSQL. A view that 405b6710 stored has no such record, and must be created again.

**Test.** `test_view_over_a_table_function_keeps_its_columns`, `test_definition_has_result_of_view`, and `tests/sql/changed_definitions.sql`.
