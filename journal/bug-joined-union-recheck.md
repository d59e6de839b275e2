# The recheck after a lock wait did not read a joined `UNION ALL` again

**Found** by model testers of [the earlier fixes](bug-read-committed-recheck.md). `UPDATE ... FROM` a union skipped a row whose join column had
changed, although another row of the union matched it. A correlated `IN` or `EXISTS` changed rows that PostgreSQL skips.

**Cause.** PostgreSQL's recheck keeps the row of each table, and reads all rows of a union. SideDB kept both or read both.

**Fix.** `union_recheck.cc` plans a copy of the join in which every other relation is its current row. It runs only if a joined column has changed,
and the current row of the union no longer matches. A first version searched without that test and without volatile conditions, so it could replace a
matching row by one that failed `expires_at > clock_timestamp()`. It also lost the index scan of a row list. A model tester of the fix found both.
For a subquery it runs once for each match of the old version. The same comparison with PostgreSQL 17.10 led to these fixes:

- A `WITH` query that is planned in place now counts as a subquery, so `NOT EXISTS` over a union in it no longer keeps its result.
- A correlated union under `DISTINCT` or `LIMIT` keeps its row, and a nested correlated `IN` no longer hides an anti join.
- A recheck restores the frame, which must not undo the steps that it has taken in a suspended recursive query.
- Only a condition that reads the enclosing query keeps a subquery from being merged. A function's argument had counted too, so
  `IN (SELECT ... FROM unnest(t.tags) LEFT JOIN ...)` changed a row that no longer matched. A model tester of clients found this regression against 0.2.0.

**Results.** The testers' generators produced 6,000 rechecks of subqueries over unions. Each difference was run again under 25 planner settings of PostgreSQL.

| Differences from PostgreSQL | Before | After |
| --- | --- | --- |
| Another plan of PostgreSQL gives SideDB's rows; the count varies between runs | 1-17 | 1-17 |
| SideDB skips a matching row | 44 | 0 |
| SideDB returns a matching row that PostgreSQL skips | 214 | 4 |
| SideDB skips a row that no longer matches, and PostgreSQL returns it | 43 | 1 |

Of 6,000 more with functions and computed rows in outer joins, 88 differed under every plan before, and 1 does now.

**Cost.** Such a statement plans the union up to four times, which `EXPLAIN` shows. For changed rows, a union without an index on the join column is
read up to twice more. One of 40,000 rows then exceeds the default row budget (`54000`). The planner also uses slightly more stack: a chain
of `WITH` queries, each with an `IN` over the previous one, gets `54001` at 198 levels instead of 200.

| Alternative | Outcome |
| --- | --- |
| Read the union and the table again | Built and undone: it returns rows that PostgreSQL skips |
| Search for every changed row, as PostgreSQL does | Rejected. If two rows of the union match, 17.10 returns the first one twice, even after an update that changes no value |
| Fail with `40001` | Rejected. Applications do not retry under `READ COMMITTED`, and the documents promise that error there only beyond a limit |

**Left.** SideDB searches all rows again for an `EXISTS` with a nested one that reads both enclosing queries, for one over a union with a
nested `NOT EXISTS`, and for a correlated one with its own `FOR UPDATE`. PostgreSQL also runs an uncorrelated locking subquery under `OR` or `NOT`
a second time, whereas SideDB keeps its rows. `RETURNING` shows the union row that was used, and PostgreSQL the old one.
Of 3,600 generated joins in the locking query itself, 1,501 differed before. About 5% still do, almost all with a `LATERAL` reference from inside an outer join to
a table outside it.

**Tests.** Those on unions and `WITH` queries in `tests/sql/test_session_schedules.py`.
`test_exists_with_a_nested_query_is_rechecked_with_the_row_that_matched` and `test_lateral_reference_inside_an_outer_join_is_rechecked` are expected to fail.
