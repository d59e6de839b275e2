# A left join raised the error of a row that it did not have

**Found by** a model that compared scans with PostgreSQL. Release 0.2.0 had it too.

**Effect.** `a LEFT JOIN b ... WHERE 100 / coalesce(b.x, 0) > 1` gave 22012 in a scan, although every row had a match.

**Cause.** To find out whether the join can be an inner one, DuckDB's planner evaluates the filter with NULL for the right side, and does not catch errors.

**Fix.** A filter that fails in that trial is withheld from the planner's step, and stays above the join.

**Cost.** Such a filter is never applied before the join, even if another filter makes it an inner one.

**Test.** `test_filter_of_a_left_join_is_evaluated_only_for_its_rows`.
