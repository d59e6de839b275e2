# Bind with Flush took no snapshot, and Execute refused a SCROLL cursor

**Found** by model testers, as leads from reading the code.

**Cause.** A portal takes its snapshot only when something else is about to happen, and Flush did not count. A `SCROLL`
cursor's portal counted as finished once its rows were buffered.

**Fix.** Flush starts the bound portals. An Execute message reads a `SCROLL` cursor as `FETCH FORWARD` does.
Preparing a query now also takes the snapshot of a `REPEATABLE READ` block on the primary.

**Test.** `tests/sql/test_portals.py` and `test_preparing_takes_the_snapshot_of_a_repeatable_read_transaction`.

**Later,** a model tester of clients found that `FETCH ABSOLUTE` ignored the rows of Execute messages, and that a completed
portal ran in a failed transaction. Portals now count those rows, and give `25P02`. `statement_timestamp()` read the clock
for each plan; it now belongs to the command, and equals `now()` in a transaction's first (`session_commands.sql`).
