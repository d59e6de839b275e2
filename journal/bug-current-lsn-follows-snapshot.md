# sidedb_current_lsn() was later than its own snapshot

**Found** by a model tester of histories. An extract on the primary began with `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT
sidedb_current_lsn()`. Loading it with `keep-newer --since` that position undid acknowledged commits, for about 1 extract in 100.

**Cause.** The function read the newest position when it was evaluated, after its statement had taken the snapshot.

**Fix.** It returns the position of the snapshot, as on the scan endpoint. So it no longer advances within a `REPEATABLE READ` or
`SERIALIZABLE` transaction.

**Test.** `test_current_lsn_is_that_of_the_snapshot`.
