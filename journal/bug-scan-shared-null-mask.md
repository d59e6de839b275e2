# Grouping sets over an outer join returned uninitialized memory

**Found by** a model tester of analytic SQL. Release 0.2.0 has this bug too.

**Effect.** `array_agg(t.k ORDER BY u.id) ... FROM u LEFT JOIN t ... GROUP BY ROLLUP (t.k)` returned stale bytes of the worker's heap
instead of NULL. With text, the worker could die with SIGSEGV.

**Cause.** For the unmatched rows of a join, `t.k` is a constant NULL vector. The key and the aggregate's argument share its validity
mask. The first grouping set flattens the argument to all rows. The next flattens the key to one row, for which DuckDB's
`Vector::Flatten()` marks rows 1 to 63 of the shared mask as valid.

**Fix.** `duckdb_library.cc` wraps that method, and gives a constant NULL a mask of its own first. That covers every caller, not
only the hash aggregate.

**Cost.** One more call for each flattened vector, and 256 bytes for a constant NULL.

**Test.** The three queries with `RIGHT JOIN` and `ROLLUP` in `DUCKDB_QUERIES` of `tests/cluster/test_scan_shapes.py`.
