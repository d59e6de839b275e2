# Stale index entries failed a one-row query

**Found by.** A model tester of loads.

**Symptom.** After a `delete` load of the oldest 7% of a table, `ORDER BY created LIMIT 1` failed with `54000` for good.

**Cause.** Each stale entry counted against `statement_row_budget`, and they were too few to start a sweep.

**Fix.** Stale entries no longer count. An index is also swept once loads have deleted 50,000 keys.

**Costs and limits.** Until the sweep, such a query reads a row for each stale entry that it passes. Each sweep scans
the table.

**Tests.** `test_entries_of_deleted_rows_do_not_count_against_the_row_budget_and_are_swept`.
