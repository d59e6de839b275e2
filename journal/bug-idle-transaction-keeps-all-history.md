# An idle transaction kept every later version

**Found by.** A model tester of resource limits, after an offloaded `count(*)` under `READ COMMITTED`.

**Effect.** Page servers kept every version of every table from that statement on, instead of those of one snapshot, until the session's next statement. Above
`READ COMMITTED` they did so until the transaction ended. Only the disk's size bounded that.

**Cause.** A read at a position after the snapshot leases everything from there on, because one statement may read at many. Nothing ended that lease with the statement.
Reading found the same after a foreign key check, after any statement beside an open cursor, and from a large `UPDATE` until its commit.

**Fix.** The periodic check of a connection that waits for its client replaces the range by the exact snapshots of the transaction and its cursors. The
correction of a large write reads only at its snapshot, and leases only that.

**Not chosen.** A release at each reply would cost every statement some work, and replies are also sent in the middle of a statement.

**Limits.** One statement that runs for long still keeps the range, from its first such read.

**Test.** `test_idle_transactions_retain_only_their_snapshots`.
