# A filter above a full join lost rows

**Found by** a model tester of analytic SQL.

**Effect.** `FULL JOIN ... ON b.region = coalesce(a.region, 'none') WHERE coalesce(b.region, a.region, 'none') <> 'EU'` lost an unmatched row.

**Cause.** DuckDB moves a filter on `coalesce()` of the two keys to both inputs. It assumes that a key is NULL for a missing row.

**Fix.** `optimizer_rules.cc` replaces that step: no filter moves below a full join.

**Cost.** `FULL JOIN ... USING (id) WHERE id = 5` joins all rows first, as in PostgreSQL.

**Test.** The full joins in `DUCKDB_QUERIES` of `tests/cluster/test_scan_shapes.py`.
