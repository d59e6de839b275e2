# A failover let the log exceed `log_retention_limit_bytes`

**Found.** By a model tester of the fault promises. With a dead page server and no spare one, the log filled disks of 1.8
times the limit, and commits failed with `53100`.

**Cause.** A new primary counted the lag of a server that it had never heard from since the start of its own term.

**Fix.** It counts from the start of the retained log, which the votes report.

**Cost.** That start can trail the server's position by a log file, so the eviction may come that much earlier.

**Test.** `test_the_lag_of_a_dead_page_server_counts_across_a_failover`.
