# A frozen primary returned stale rows to a transaction with a row lock

**Found.** In the project's own documents, which stated it as a limit. It was reproduced with a primary whose clocks
stop during a failover.

**Cause.** Such a transaction was confirmed by the log nodes only at its end, to keep its locks short. Its statements
relied on the lease.

**Fix.** Every statement is confirmed before its reply leaves, also one that returns only a row count.

**Cost.** One round trip to the log nodes, without a sync, for each statement of an interactive transaction after its
first lock. Pipelined and single-statement transactions pay nothing.
In the simulator, an interactive amendment takes 14.3 round trips instead of about 11 on an idle cluster, and 12.0 instead
of under 10.9 on a busy one. [Nights](cost-of-the-fixes.md) show 1.5 ms more. A creation takes 10.2 and 9.5 instead of about 7. A hot row keeps its rate of updates.

**Test.** `test_a_primary_whose_clock_has_stopped_returns_no_stale_row[freeze with a row lock]`.
