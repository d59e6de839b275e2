# A held scan cursor used the settings of later transactions

**Found by** a model tester of the change that made scan cursors stream, which caused it. No release had this bug.

**Effect.** A cursor `WITH HOLD` on the row executor computed its rows with the role, time zone and other settings of each
`FETCH`. After `SET LOCAL` and `COMMIT`, a view that filters by `current_user` returned no rows, or another role's.

**Cause.** The suspended query referred to the session's settings.

**Fix.** The cursor copies the roles and the settings that it reads at its `DECLARE`.

**Cost.** If the query or one of its views calls `set_config()`, or `current_setting()` with anything but the literal name
of a user's parameter, the cursor is computed whole at its `DECLARE`, as on the primary.

**Compared with PostgreSQL 17**, with changes of the role, time zone, `extra_float_digits` and a user's parameter between
fetches. The table names the statement whose settings apply. The differences remain.

| | PostgreSQL | Primary and row executor | DuckDB |
| --- | --- | --- | --- |
| Portal, cursor | Each fetch | Each fetch | First Execute, `DECLARE` |
| `SCROLL` | Each fetch | `DECLARE` | `DECLARE` |
| `WITH HOLD` | Each fetch, then `COMMIT` | `DECLARE` | `DECLARE` |

**Test.** `test_held_cursor_keeps_the_settings_of_its_transaction` and the three tests after it in
`tests/cluster/test_scan_cursors.py`.
