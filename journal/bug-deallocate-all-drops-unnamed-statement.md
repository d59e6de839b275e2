# `DEALLOCATE ALL` dropped the unnamed statement

**Found** by a model tester of the clients. After a named statement had run `DEALLOCATE ALL` or `DISCARD ALL`, a Bind of the unnamed statement gave `26000`.

**Cause.** Both are entries of one table, which these commands cleared. PostgreSQL stores the unnamed statement separately.

**Fix.** They skip that entry. A simple query still replaces it.

**Test.** `test_only_named_statements_are_deallocated_also_after_a_switchover`.
