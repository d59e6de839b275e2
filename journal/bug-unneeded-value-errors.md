# Errors in values that PostgreSQL never computes

**Found** by the comparisons with PostgreSQL. A subquery's `n * n` overflowed although an outer `CASE` did not use it, and
`SELECT 1 FROM t WHERE 1 / a = 1 HAVING 1 < 2` divided by zero.

**Cause.** Only columns that divide or parse were moved to their uses in the outer query. A query with one group read its
input even if it had no aggregate.

**Fix.** Columns with arithmetic other than on `numeric`, or with one of some functions that reject arguments, are moved
too. Moving all columns was rejected, because joins would then carry a whole document in place of one extracted field.
The query without aggregates gets the condition `false`. Both changes are in the binder, so they apply to both endpoints.

**Cost.** Such a column is computed once for each use.

**Test.** `tests/sql/guarded_errors.sql`.
