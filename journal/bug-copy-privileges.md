# A scan COPY showed stored values and used sequences without privileges

Found by model testers of loads and of clients.
A role with only `UPDATE` read a stored salary in the detail of a CHECK violation. A role without `USAGE` advanced the
sequence of a column default.

**Cause.** The session checked only the privileges on the table. Loaders know no roles.

**Fix.** The session checks the sequence of each default that the load takes, except for identity columns. Without `SELECT` on the
table it removes the detail of CHECK, unique and foreign-key violations. The message still names the line.

**Test:** `test_a_violation_shows_stored_values_only_with_select` and the next one in `tests/cluster/test_load_context.py`.
