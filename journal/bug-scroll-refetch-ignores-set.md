# A row that a SCROLL cursor fetched again ignored a SET

**Found** by model testers who compared cursors with PostgreSQL.

**Cause.** PostgreSQL runs some plans backward and materializes others, so its planner decides whether a refetched row follows a
`SET`. The first fix imitated that: it kept the inputs of the select list and evaluated its stable expressions again. It missed
`WHERE`, subqueries, inputs beyond 32 MiB, and every row that DuckDB had computed.

**Fix.** Each row is computed once. The binder records the parameters that the query reads (`Plan::read_settings`), and
`RefetchGuard` refuses with `0A000` to visit a row that was computed under other values. Changes of other parameters, and changes
that were reverted, do not matter. The recomputation is deleted.

**Cost.** A sorted cursor, which PostgreSQL materializes too, now also gets the error.

**Test.** `test_refetch_is_refused_after_a_change_of_a_read_setting`, on both endpoints.
