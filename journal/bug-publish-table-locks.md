# A waiting publish held its table locks

Found by a model tester of loads.
`LOCK TABLE`, `ALTER TABLE` and everyone behind them waited 9 s, and a lone transaction failed with `40P01`.

**Cause.** The publish took its table locks first, and kept them while it waited for further locks and for the holders of row locks.

**Fix.** It holds them only for the append of its record. It waits 3 ms for all of them, which is too short to enter the wait graph,
and otherwise releases them and tries again later. So it may start up to 1 s after the end of a table lock.

**Test:** `PublishTest.BlockedPublishHoldsNoTableLock`.
