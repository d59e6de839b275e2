# Offloaded writes that differed from the primary's

Never released. A model tester found these by comparing offloaded statements with PostgreSQL.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `WITH b AS (...) UPDATE b ...` wrote the rows of the `WITH` query | A target is never a `WITH` query, but it becomes one when it moves into `FROM` | Such a statement is not offloaded |
| `currval` after a large `INSERT` returned the value of an earlier one | Loaders draw the values, so the session never saw them | The value becomes undefined |
| A multi-row `VALUES` with a large subquery could store other values | As a query, its rows first get a common type | Such a statement is not offloaded |
| A large `CREATE TABLE AS` sometimes gave `40001` | Presumably the worker looked for the staging table before its record was durable; this was not reproduced on purpose | The primary waits for that record |
| Two refreshes in one transaction gave `40001` | The check for a changed name compared definitions by address, and any catalog change copies the transaction's own | It checks only the names |

**Tests:** `tests/cluster/test_large_statements.py`.
