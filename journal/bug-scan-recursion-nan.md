# A recursive scan that met a NaN failed with an internal error

**Found by** a model tester of the clients.

**Effect.** A streamed recursive query over a `numeric(10, 2)` column with a NaN failed with XXD01.

**Cause.** Before the first row, only unfinished table scans are searched for NaNs. The scan of a recursive term had finished
once, but a later iteration read other rows.

**Fix.** A scan in a recursive query never counts as finished.

**Test.** `test_recursive_query_meets_a_nan_in_a_late_iteration` in `tests/cluster/test_scan_shapes.py`.
