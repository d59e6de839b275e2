# Bind with Flush took no snapshot, and Execute refused a SCROLL cursor

**Found** by model testers, as leads from reading the code.

**Cause.** A portal takes its snapshot only when something else is about to happen, and Flush did not count. A `SCROLL`
cursor's portal counted as finished once its rows were buffered.

**Fix.** Flush starts the bound portals. An Execute message reads a `SCROLL` cursor as `FETCH FORWARD` does.
Preparing a query now also takes the snapshot of a `REPEATABLE READ` block on the primary.

**Test.** `tests/sql/test_portals.py` and `test_preparing_takes_the_snapshot_of_a_repeatable_read_transaction`.
