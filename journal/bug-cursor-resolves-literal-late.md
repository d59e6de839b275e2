# A cursor resolved a `regclass` literal at `FETCH`

**Found** by a model tester of drivers. After `SET search_path`, a cursor described another table, or its `COMMIT` failed with `42P01`.
Release 0.2.0 computed `SCROLL` and `WITH HOLD` cursors at `DECLARE`, which hid this for them.

**Cause.** Such a literal is a call that looked up its name at each evaluation.

**Fix.** An execution keeps the OID from the evaluation at its start, and shares it with the rows that are fetched again.
The same holds for a parameter of such a type.

**Test.** `test_cursor_keeps_the_table_of_a_regclass_literal`.
