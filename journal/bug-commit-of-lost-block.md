# `COMMIT` succeeded for a block that a failover had rolled back

**Found** by a model tester of the clients, with psycopg's nested blocks and PHP's PDO.

**Cause.** Any one error counted as the report of the loss, and `COMMIT` then succeeded with the tag `ROLLBACK`. Drivers discard the
errors of their own `ROLLBACK TO` and `DEALLOCATE`, and do not check the tag.

**Fix.** Every `COMMIT` of a lost block fails with `40001`, after any number of failovers. That includes a block that had already
failed, since its savepoints are gone too.

`ROLLBACK AND CHAIN` had a related fault, seen in the code: the next transaction had the default isolation level instead of the lost
one's. It now closes the connection. An error would leave a retry loop in the lost block forever.

**Cost.** That closed connection.

**Test.** `test_a_lost_block_never_commits_and_leaves_no_state`. `test_no_statement_of_a_lost_block_commits` had asserted the
tag `ROLLBACK`, which was the bug, and now requires `40001`.
