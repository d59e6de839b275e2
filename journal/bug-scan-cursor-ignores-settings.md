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

## An equivalent time zone failed a cursor

**Found by** a model tester of that fix. `SET TIME ZONE 'Etc/UTC'` after `'UTC'` gave 0A000. The zones are now compared by their offsets and
abbreviations at all transitions, unless the query reads the name. The test is
`test_unordered_cursor_continues_in_an_equivalent_time_zone`.

**Left,** with tests that are expected to fail: a real change gives 0A000, and a later row's error can come early, if the executors begin
with other rows. The row executor could skip the sent rows wherever they come, but a row has no identity once its values depend on
the changed setting, and a wrong guess would lose or repeat rows silently.

**Not changed.** `COMMIT` does not compute a cursor `WITH HOLD`, so a row's error fails its `FETCH`. The documents promise that such a
cursor streams at any size. `test_held_cursor_fails_at_the_fetch_of_its_failing_row` shows it.
