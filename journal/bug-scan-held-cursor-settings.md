# A held scan cursor used the settings of later transactions

**Found by** a model tester of the change that made scan cursors stream, which caused it. No release had this bug.

**Effect.** A cursor `WITH HOLD` on the row executor computed its rows with the role, time zone and other settings of each
`FETCH`. After `SET LOCAL` and `COMMIT`, a view that filters by `current_user` returned no rows, or another role's.

**Cause.** The suspended query referred to the session's settings.

**Fix.** The cursor copies all settings and roles when its transaction commits, which is when PostgreSQL computes its remaining
rows. A first version copied only the settings that the query named, at `DECLARE`, and computed other cursors whole.

**Cost.** If the query or one of its views calls `set_config()`, its remaining rows are buffered at the commit.

**Test.** `test_held_cursor_keeps_the_settings_of_its_transaction` and the three tests after it in
`tests/cluster/test_scan_cursors.py`.

## The restart after a NaN did so too

**Found by** a model tester of analytic SQL. If the first `FETCH` met a NaN in a `numeric(p, s)` column, the query was translated again with
the session's settings and role of that moment, and returned another tenant's rows. The restart now uses the values of the first start, and
checks no privileges again. The test is `test_held_cursor_keeps_its_settings_after_a_nan`.
