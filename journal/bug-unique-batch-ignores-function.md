# An INSERT reported a duplicate that its function had deleted

**Found** by a model tester of SQL. It happened from the 17th row on.

**Cause.** From there the unique values are checked in batches, which ignored the writes of functions.

**Fix.** A statement with a volatile routine checks each row at once.

**Cost.** Its checks are sequential.

**Test.** The table `slots` in `tests/sql/routine_calls.sql`.
