# Reverting the load of a REFRESH emptied the view

A model tester of the operator's tools found it. With `load_revert_seconds`, `loads list` offered to revert a large `REFRESH MATERIALIZED VIEW`, and
the revert left no rows. A model tester of large writes found that the revert of a large `UPDATE` skipped its corrected rows.

Cause: the loads of statements were never meant to be revertible. The primary told them from others by their lack of an input identity, but a query's
result is read like a file and has one.

Fix: a load with `BeginLoad::statement` takes no hold, so its revert is refused.

Cost: `loads revert` no longer undoes a large `INSERT`, `UPDATE` or `DELETE`, which the manual never offered.

Test: `test_load_of_a_statement_cannot_be_reverted` in `tests/cluster/test_large_statement_results.py`.
