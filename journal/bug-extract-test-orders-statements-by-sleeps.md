# A test of extract positions ordered three statements by sleeps

**Found.** By a model tester of the tests, in a run that stalled threads at random: the earlier extract overwrote the later one.

**Cause.** The test sent a commit, `SELECT sidedb_current_lsn()` and another commit on three connections, 0.1 s apart. If the `SELECT` ran last, its LSN followed both commits,
and such an LSN counts as later than every time before the next record. Sending the statements in that order failed every time, so the product follows its manual.

**Fix.** The test waits for each commit in the primary's `end_lsn`, and takes the LSN between them from that metric.
