# A view of a whole row depended on every column

Found by a model tester of SQL values. `DROP COLUMN` failed under a view with `to_jsonb(t)`, or dropped it with
`CASCADE`.

**Fix.** The binder marks the columns that it reads only for a whole row, and a new view does not depend on them. A view
that was stored earlier keeps its dependencies until it is replaced.

**Test.** `tests/sql/schema/type_changes.sql`.
