# A failover left TypeORM's pooled connection in the lost block

**Found** by a model tester of the clients. After a change of the primary within a nested transaction, every query on that connection of the pool failed with `25P02`, until some transaction used it.
And Django's outer `atomic()` returned normally without a commit, if the application had caught the exception that ended an inner one.

**Cause.** `ROLLBACK TO` failed in a lost block. TypeORM then keeps its nesting depth, repeats that statement in place of `ROLLBACK`, and releases the connection. Django swallows the error, and rolls back silently.

**Fix.** `ROLLBACK TO` and `RELEASE` succeed there without effect, like `SAVEPOINT`, and are repeated if they were interrupted. After `ROLLBACK TO` the status is `T`, and the next statement or the `COMMIT` gets `40001`.
PostgreSQL behaves so after a serialization failure under `REPEATABLE READ`.

**Rejected.** Closing the connection at `ROLLBACK TO`: JDBC with `autosave` and every nested block would lose its connection at each failover.

**Cost.** A loop that retries `40001` within a savepoint, without a limit, never ends.

**Tests.** Two rows of `INTERRUPTIONS`, `test_no_statement_of_a_lost_block_commits` and `test_a_lost_block_never_commits_and_leaves_no_state`. They expected `40001` from `ROLLBACK TO`, and now expect it from the next statement and from `COMMIT`.
