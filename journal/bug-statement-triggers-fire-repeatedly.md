# Statement triggers fired once for each parent of a cascade

**Found** by a model tester of SQL. They did not fire without child rows, and fired twice if a `WITH` query wrote the same table.

**Cause.** Nothing recorded which had fired or were queued.

**Fix.** The statement's trigger queue has one entry for each table and operation. `BEFORE` triggers fire when it is created, and queueing the `AFTER` triggers cancels
their earlier events, as in PostgreSQL.

**Cost.** None.

**Test.** The table `booking_items` in `tests/sql/routine_calls.sql`.
