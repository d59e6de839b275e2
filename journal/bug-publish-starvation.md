# A load waited without end beside overlapping transactions

Found by the model that wrote the publish protocol.
If conflicting transactions of more than 8 ms always overlap, the load never published and never ended.

**Cause.** A load becomes visible at one position. With such transactions, one of them holds a conflicting lock at every position, so it
must wait for longer than 10 ms, fail, or undo the load for its row. [publish-protocol.md](publish-protocol.md) has the options.

**Why no design can do both.** The test's application alternates two sessions. Each takes `FOR SHARE` on a row that the load changes,
and commits only after the other's next lock has been granted. Suppose that the load becomes visible at some position P.

1. If no lock is held at P, a transaction has ended before its successor's lock was granted. The application never does that, so the
   server has failed a transaction for a load, which the guarantees forbid. Delaying the successor does not help, for any
   length of time: the holder then never commits.
2. Otherwise a transaction holds the lock at P. Its next statement must see whatever was acknowledged before it, so it either
   misses the load, or sees its locked row change, or fails.
3. That leaves giving it the loaded row when it took the lock. The row was then visible while the predecessor had locked the old one,
   which is case 2 at an earlier position.

So the load must lose here, whatever `publish_long_hold_ms` is. Independent sessions can be drained, but only by delaying one
for the rest of another's transaction, which has no bound that the server knows. That is the operator's choice, not a default.

**Fix.** The transactions still win, so this remains a known issue. The load now exits with 75 and names them, once its blockers have
been replaced by new ones at least three times and for two minutes. One long transaction does not end it. `publish_long_hold_ms`
lets it publish beside independent sessions.

**Test:** `PublishTest.OnlyTransactionsThatKeepOverlappingEndTheAttempts`. In `tests/cluster/test_load_constraints.py`,
`test_load_is_published_beside_transactions_that_always_overlap` is expected to fail.
