# A waiting publish held its table locks

Found by a model tester of loads.
`LOCK TABLE`, `ALTER TABLE` and everyone behind them waited 9 s, and a lone transaction failed with `40P01`.

**Cause.** The publish took its table locks first, and kept them while it waited for further locks and for the holders of row locks.

**Fix.** It waits for one table lock at a time, holding no other, and later requests pass it while it is blocked. It keeps the
locks for at most 6 ms, and takes them again for the append if that time has passed.

A first version waited only 3 ms for a lock. A model tester showed that it never reached the head of a busy queue.

**Test:** `PublishTest.BlockedPublishHoldsNoTableLock` and `PublishTest.GetsItsTurnAmongTransactionsThatQueueForATableLock`.
