# A regular expression with an empty group did not match in scans

**Found by** a model that tried DuckDB's later fixes on the scan endpoint.

**Effect.** `'yes' ~ 'e(?:)'` was false for a column's value.

**Cause.** DuckDB rewrites simple patterns as `LIKE`, and drops the wildcard beside an empty match.

**Fix.** The translator already prevents that rewrite with an enclosing group. It now also does so for patterns with groups,
alternatives or counts.

**Test.** A query in `tests/cluster/test_scan_shapes.py`.
