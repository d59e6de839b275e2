# A view of a whole row depended on every column

Found by a model tester of SQL values. `DROP COLUMN` failed under a view with `to_jsonb(t)`, or dropped it with
`CASCADE`.

**Fix.** The binder marks the columns that it reads only for a whole row, and a new view does not depend on them. A view
that was stored earlier keeps its dependencies until it is replaced.

A model tester of that fix found that the whole row of a join kept a dropped column as NULL. Its placeholder now has no
name, so the row omits it.

**Tests.** `tests/sql/schema/type_changes.sql` and `test_whole_row_of_join_omits_dropped_column`.
