# The primary missed a commit that a scan had returned

**Found.** By a model tester of the log, who starved one event loop of the primary.

**Cause.** The sequencer handed a record to the log before it advanced the visible position. If its thread stalled in
between, the record became durable and scans read it.

**Fix.** It advances the position first. Replies already wait until what they show is durable.

**Test.** `TransactionTest.CommitIsVisibleBeforeTheLogReceivesIt`.
