# Printed expressions changed their meaning

**Found** by a model tester that reviewed the code. `EXECUTE p((true OR false) IS NULL)` gave true, and two subqueries
that differed in parentheses shared a result.

**Cause.** libpg_query's printer omits parentheses, lacks node types, and prints some names in a syntax that is not
equivalent: `pg_catalog.bpchar` became `char(1)`.

**Fix.** Arguments of `EXECUTE` are cut from the client's text, and subqueries are compared by their trees. Only
`format_expression()` still prints. It parses its result again, and refuses with `0A000` if that gives another tree.

**Test.** `tests/sql/statement_text.sql`.
