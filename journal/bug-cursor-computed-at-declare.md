# SCROLL and WITH HOLD cursors ignored a SET between fetches

**Found** by a model tester of cursors. `current_user` and `current_setting()` kept the values of the `DECLARE`, which
also raised the errors of rows that were never fetched.

**Cause.** Both kinds computed all rows at `DECLARE`.

**Fix.** A `SCROLL` cursor continues its query as far as a fetch needs, and keeps the rows. A cursor `WITH HOLD` computes
its remaining rows just before the commit, which fails with them, as in PostgreSQL. A cursor that has failed ends with its
transaction.

**Left.** A row that is fetched twice keeps its values. PostgreSQL computes it again under some plans, and at the commit of
a scrollable cursor `WITH HOLD`.

**Test.** `tests/sql/cursor_evaluation.sql`.
