# Notifications were not in the order of their commits

**Found** by a model tester, in 4 of 10 stress runs, without a script. A transaction that had read another's commit could notify before it.

**Cause.** A commit is visible at its append, and published its notifications afterwards. A commit of over 512 KiB releases its row locks in steps between the two, so even a common lock did not order them.

**Fix.** A commit with notifications takes the lock that already serializes the commits of DDL, and holds it until it has published. It does not hold it while it waits for the log. A queue that sorts by LSN would not block, but a session could
then miss its own notification before `ReadyForQuery`. A large write does not take the lock, because its publish waits for other transactions.

**Cost.** The appends of notifying transactions are serial, as their whole commits are in PostgreSQL. With 16 clients of `pgbench` on a busy machine, an update with `pg_notify()` took a median of 47 µs of the primary's CPU (40-53), against
40 µs (33-46) at 6d92323e, in nine alternating runs. Without the notification, both medians were 43 µs.

**Test.** `test_notification_of_a_large_commit_precedes_that_of_its_reader`.
