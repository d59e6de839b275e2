# SCROLL and WITH HOLD cursors ignored a SET between fetches

**Found** by a model tester of cursors. `current_user` and `current_setting()` kept the values of the `DECLARE`, which
also raised the errors of rows that were never fetched.

**Cause.** Both kinds computed all rows at `DECLARE`.

**Fix.** A `SCROLL` cursor continues its query as far as a fetch needs, and keeps the rows. A cursor `WITH HOLD` computes
its remaining rows just before the commit, which fails with them, as in PostgreSQL. A cursor that has failed ends with its
transaction.

**Refetched rows** still kept their values, which a model tester of the fix found. PostgreSQL runs a plan on one relation backward,
and so computes its select list again; it stores the rows of joins, groups and sorts. Such a cursor now keeps the inputs of its
stable expressions, and evaluates them at each refetch and at the commit of a cursor `WITH HOLD`. On the scan endpoint it runs on the
row executor for that. Running the whole query again was rejected: it would repeat the errors and side effects of other rows.

**Cursors on the catalogs** were computed at `DECLARE`, so that they would not see later DDL. They now keep that catalog instead.

**`statement_timeout`** failed a commit that computed a held cursor. PostgreSQL stops that timer before each commit, and now so does
SideDB. A cancel request still ends the commit.

**Left.** A refetch does not evaluate `WHERE`, volatile functions or subqueries again, and keeps the values of a union, a `WITH` query
or a sorted subquery. It also keeps those of the rows beyond 32 MiB of inputs, so that no large cursor newly fails.
On the scan endpoint, a query with a subquery stays on DuckDB and keeps its values, because the row executor does not spill.
`test_refetch_evaluates_the_predicate_with_the_current_settings` is expected to fail.

**Test.** `tests/sql/cursor_evaluation.sql` and `tests/sql/sessions/session_commands.sql`.
