# SCROLL and WITH HOLD cursors ignored a SET between fetches

**Found** by a model tester of cursors. `current_user` and `current_setting()` kept the values of the `DECLARE`, which
also raised the errors of rows that were never fetched.

**Cause.** Both kinds computed all rows at `DECLARE`.

**Fix.** A `SCROLL` cursor continues its query as far as a fetch needs, and keeps the rows. A cursor `WITH HOLD` computes
its remaining rows just before the commit, which fails with them, as in PostgreSQL. A cursor that has failed ends with its
transaction.

**Refetched rows** still kept their values, which a model tester of the fix found. PostgreSQL runs a plan on one relation backward,
and so computes its select list again; it stores the rows of joins, groups and sorts. Such a cursor now keeps the inputs of its
stable expressions, and evaluates them at each refetch and at the commit of a cursor `WITH HOLD`.
Running the whole query again was rejected: it would repeat the errors and side effects of other rows.

**Cursors on the catalogs** were computed at `DECLARE`, so that they would not see later DDL. They now keep that catalog instead.
A model tester of that change found that `pg_sequences` then failed for a sequence that was dropped meanwhile, which now has no value.

**`statement_timeout`** failed a commit that computed a held cursor. PostgreSQL stops that timer before each commit, and now so does
SideDB. A cancel request still ends the commit.

**Left.** A refetch does not evaluate `WHERE`, volatile functions or subqueries again, and keeps the values of a union, a `WITH` query
or a sorted subquery. It also keeps those of the rows beyond 32 MiB of inputs, so that no large cursor newly fails.
The rows of DuckDB keep their values too. A first fix moved such scan cursors to the row executor, and was undone: a model tester
measured 6 s instead of 0.06 s for 4 million rows with a cast to `date`, without any `SET`.
Two other changes were considered and not built. Refusing a refetch after a `SET` would also refuse sorted, grouped and joined cursors,
whose kept values are PostgreSQL's, because DuckDB's queries have no such classification. Evaluating `WHERE` again needs the rows that it
had rejected, and so an executor that runs backward.
`test_refetch_evaluates_the_predicate_with_the_current_settings` and `test_refetched_row_of_a_scan_follows_a_set` are expected to fail.

**Test.** `tests/sql/cursor_evaluation.sql` and `tests/sql/sessions/session_commands.sql`.
