# An interrupted `BEGIN` blocked a connection, and an interrupted `DISCARD ALL` leaked a role

**Found** by model testers of the manual and of the clients.

**How it showed.** psycopg, asyncpg and Knex assume that a failed `BEGIN` opens no block, so they got `25P02` without end. PgBouncer
ignores the error of its `DISCARD ALL`, so the next client had the previous one's role and tenant.

**Cause.** Every interrupted statement failed, also those that cannot fail in PostgreSQL while the connection lives.

**Fix.** Statements that affect only the session run again on the new primary. If a transaction with an unknown outcome would also
change the session, the connection is closed, because neither state is known to be right. That covers reset queries with a
`SELECT`, such as `SELECT pg_advisory_unlock_all(); RESET ALL`, and an interrupted `COMMIT` after `SET`, `LISTEN` or `CREATE TEMP TABLE`.

The new test with real drivers then found the same fault with `SAVEPOINT`. If it fails as psycopg enters a nested block, the driver's
count of blocks is wrong for good, and it never sends `ROLLBACK`. So `SAVEPOINT` succeeds in a lost block, and does nothing. The next
other statement reports the loss.

**Not covered.** The new primary sees only the text of the interrupted statements. It cannot tell that a function which they call
runs `set_config`. To close the connection at every `08007` would cover that, but would break the promise that it stays usable.
A [later fix](bug-interrupted-routine-changes-session.md) follows the calls.

**Cost.** Those sessions lose their connection.

**Test.** `test_interrupted_requests_get_the_replies_of_an_ordinary_error`.
