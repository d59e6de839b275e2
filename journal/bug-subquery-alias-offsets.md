# A subquery without an alias shifted the statements after it

**Found** by a model tester that reviewed the code. `SELECT * FROM (SELECT 1); SELECT 2` aborted a primary or a scan
worker, and a longer query ran the text of a comment.

**Cause.** libpg_query has PostgreSQL 15's grammar, so the parser inserts an alias. The tree's offsets referred to that
edited text, and the session applied them to the client's text.

**Fix.** `EditedQuery` records each insertion, and the parser maps every statement offset and node location back. A
`ParseTree` now holds the client's text, so no caller sees the edit.

**Test.** `tests/sql/statement_text.sql`.
