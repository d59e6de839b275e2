# An outer join on a key ran as a nested loop

**Found** by a model tester of clients. With `AND s.status <> 's1'` in its `ON`, a `LEFT JOIN` of 90,000 rows passed a timeout of 10 s.

**Cause.** DuckDB hashes an outer join only if each conjunct compares the two sides.

**Fix.** A conjunct that reads one side is written as `condition = (other_key IS NOT NULL)`.

**Left.** A conjunct that can fail, has a subquery, or is an `OR` over both sides still causes a nested loop.

**Test.** `tests/sql/test_outer_join_conditions.py`.

**Later,** a model tester of analytic SQL found that the fix raised the errors of unmatched rows, for a pattern from a column and for a cast to
`bigint` or `real`. Those conjuncts are no longer rewritten; `DUCKDB_QUERIES` in `tests/cluster/test_scan_shapes.py` has both. Release 0.2.0
had the remaining nested loops too, and no document promises a hash join. `test_outer_join_with_two_sided_condition_is_hashed` is expected to fail.

A second such tester found the same for `regexp_like` and `~ ANY`, and reading found it for a cast between arrays. They are in that list too.
A third found the cast to `oid`, and that casts of arrays which cannot fail had become quadratic again. Both are corrected.

**An `OR` of conditions on either side** is now written as `(left IS TRUE) >= (right IS NOT TRUE)`, which DuckDB checks on the matches of the hash join. On 1 million rows
that took 0.02 CPU seconds instead of 0.42-0.49, in three alternating runs. The expected failure now has an operand that reads both sides.
