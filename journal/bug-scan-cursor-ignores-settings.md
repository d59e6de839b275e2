# Scan cursors ignored a SET between their fetches

**Found by** a model tester of scan cursors.

**Effect.** After `SET`, `SET TIME ZONE` or `SET ROLE`, a cursor on DuckDB still returned the values of its `DECLARE`.
PostgreSQL evaluates each row with the settings of its fetch.

**Cause.** The translator writes settings into the query as constants, and DuckDB computes rows before they are fetched.

**Fix.** The translator reports the parameters that a query reads, and each fetch compares them with a copy from the start. After
a change, the cursor [moves to the row executor](bug-scan-cursor-computes-ahead.md), which replays the sent rows with the old
settings and continues with the new ones. If it begins with other rows, the fetch fails with 0A000. So does a portal whose
`search_path` has changed between Bind and its first Execute, which read the tables of the later path.

**Rejected.** Running every cursor that reads a setting on the row executor: an export from a view that filters by tenant would
lose its threads and its spilling.

**Test.** `test_cursors_follow_changed_settings_as_in_postgres` and the two tests after it in `tests/cluster/test_scan_cursors.py`.
