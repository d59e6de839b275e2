# After a switchover, cached statements failed for the rest of the connection

**Found** by a model tester of the clients, with asyncpg and a switchover that interrupted nothing. A `SELECT *` whose table had gained a column, and an `INSERT` into a temporary table that each
transaction creates, gave `26000` in every later execution. A lock timeout during the resumption had the same effect, which was a known issue.

**Cause.** The new primary prepared each statement again, and dropped one that failed or had other columns. The manual said so, but asyncpg never removes a statement from its cache after `26000`.

**Fix.** No statement is dropped, and the resumption takes no lock. A statement that does not suit the schema gets its recorded parameters and columns, and a plan without a root. Its first use plans it,
as after any DDL, so the client gets what it would have got without the switchover. This replaces the temporary assignments of the search path and time zone.

**Rejected.** Planning every statement at its first use: sessions would no longer share the plans of the cache. Closing the connection: a switchover would fail transactions because of a statement that is never used again.

**Cost.** A statement that was prepared under another time zone than the session's present one no longer shares its plan. If the text itself is refused, as `SHOW` of a parameter that only the lost transaction had set, the connection is closed.

**Tests.** `test_prepared_statements_that_are_invalid_at_a_switchover_work_again` and `test_a_prepared_statement_survives_a_lock_timeout_during_the_resumption`. The test of other result columns expected `26000`, and now expects `0A000`.
