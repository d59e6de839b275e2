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

**Correlated joins and subqueries inside `IN`** were left to see all rows. The copy now follows the subquery's `FROM` clause: it
repeats each join condition and each computed column of a merged subquery for the new version, and keeps the row of any other
source (`joined_subquery_recheck.cc`). A first version also restricted the subqueries nested in it. PostgreSQL instead keeps the whole
row of an `IN` or `LATERAL` subquery that has both such a join and a correlated condition.

**`UNION ALL`** was wrong in the other direction. A model's comparison of 57 conditions with PostgreSQL 17.10, each with 72 pairs
of row versions, showed that its recheck reads all rows of a merged union again, also for `NOT EXISTS`. It keeps the row only if the
branches differ in type or include another set operation. Here, `IN` over a union usually runs as a join, which must stay, because
it lets the union drive an index scan. So its recheck searches the union again if the old row no longer matches. The same holds
for a nested subquery that reads no column of its parent.

**Joins of unions.** A model's comparison of 75 queries over unions, each with 100 pairs of row versions, showed a regression against
0.2.0. `NOT EXISTS` over a join of two unions, or over a union with a left join, kept its result, and so returned a row that no longer
satisfied it. A join now counts as a union if its matches depend on no table row. An `IN` over a union also counts as a semi join when
the planner decides whether its parent is merged. Of the 75 queries, 45 now equal PostgreSQL, against 18 before and 19 in 0.2.0, and none
that had agreed differs. Two that compare `coalesce()` of a left join's nullable column differ for 36 pairs instead of 12; the rows
that they now return satisfy the condition. Test: `test_subquery_that_depends_only_on_unions_is_rechecked_with_all_rows`.

A model tester of that fix found three more regressions against 0.2.0, which the same test now covers: a full join that `WHERE` reduces to a left
join, a left join from a computed row, and an outer reference in a computed row, which had counted as a correlated condition. The fix for full
joins first missed a computed row on the required side, which another model tester found.

A union that is joined with a table has [its own entry](bug-joined-union-recheck.md), which also lists the remaining differences.
