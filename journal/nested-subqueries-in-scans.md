# Nested `EXISTS` and subqueries in `ON`

Code: `src/duckdb_adapter/translation/{correlation_check,from_clause}.cc`.

**Problem.** Both shapes were outside the [allow-list](scan-translator.md), so they ran on the row executor, on one thread of one worker.

| Shape | Choice | Rejected |
| --- | --- | --- |
| `EXISTS` inside a correlated subquery | Allowed if it reads only the query directly around it. It is then independent of the outer join that DuckDB makes, and its result is never NULL | Rewriting it as `IN`, which covers only equalities. Allowing all nesting: a reference across two levels is what the allow-list exists for |
| A subquery in a left join's `ON` that reads the left side | It becomes a column of that side. It then also runs for rows without a match, so one that may return several rows, or that divides or casts, stays on the row executor | An inner join and a second join for the unmatched rows, which reads the left side twice |

CPU seconds of the workers and page servers, on 5 million bookings, 3 million invoices and 50,000 rates; the least of up to three runs, on a machine at load 40 to 50.

| Query | Before | After | DuckDB |
| --- | --- | --- | --- |
| Customers of one country with a booking that has an unpaid invoice | Canceled after 20 s | 1.8 | 1.0 |
| The latest rate of 500,000 bookings, in `ON` | 4.7 | 0.32 | 2.1, as an inner join |

**Test.** `test_random_nested_subqueries.py` compares random queries of up to three levels with PostgreSQL, and requires DuckDB's plan. 9,000 queries in 60 seeds showed no difference.
Its first version also put an `EXISTS` into the `FILTER` of a correlated count. That has the right rows, but [stays on the row executor](bug-scan-correlated-total.md).
