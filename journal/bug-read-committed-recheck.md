# The recheck after a lock wait skipped rows or kept old LATERAL values

**Found** by a model tester of transactions. `UPDATE ... WHERE (a, b) IN (...)` skipped a row that had moved to another
listed pair, and `FOR UPDATE` joined a new row version with values computed from the old one.

**Cause.** A row list runs as a join, and the recheck compared only the pair that had matched. It had no conditions or
columns of subqueries.

**Fix.** `recheck_predicate.cc` evaluates the original list. It also evaluates the `LATERAL` subqueries that PostgreSQL
would merge into the query, on the table rows that they had joined.

**Test.** `test_read_committed_rechecks_row_lists_and_lateral_subqueries` compares with PostgreSQL.

**A first attempt** filled a `LATERAL` column of a join that had found no row, which a model tester of the fix found.

**`NOT EXISTS`** was evaluated again for the new version, whereas PostgreSQL's anti join sees only the rows that it had
joined, which are none. The planner now marks the conditions that PostgreSQL would turn into such a join, and the recheck
omits them. Test: `test_anti_join_keeps_its_result_after_a_lock_wait`.

**`EXISTS` and `IN`** that do not run as joins here accepted the new version if any row matched it, whereas PostgreSQL's semi
join tries only the row that had matched. A model found this while testing the previous fix. The recheck now runs a copy of
the subquery that requires one row to match both versions. Test: `test_semi_join_is_rechecked_with_the_row_that_matched`.

Both fixes first also marked a subquery inside `LATERAL` that reads only the enclosing query, which PostgreSQL evaluates
again. A model tester of the fixes found that.
