# The commit of a large write ignored timeouts and deadlocks

**Found.** By a model tester of large statements. A large `UPDATE` whose row another transaction had locked waited beyond `lock_timeout`, `statement_timeout` and
`transaction_timeout`. If that transaction then asked for an advisory lock of the waiting session, both waited without end.

**Cause.** The wait happens in the publish, which has a lock owner of its own and runs on a request of the worker's driver. The session only waited for that worker, inside its
commit, where the timers of a statement are off.

**Fix.** `PublishWait` asks the staged publish for its blockers every 20 ms, and waits for them in the wait graph under the session's own id. That also gives `pg_blocking_pids()`.
The prepared load carries the timeouts of its statement, because in PostgreSQL the statement would do this waiting.

A first idea was to leave the connection's timer for `transaction_timeout` running during the commit. It ends the session with `25P04`, which a client takes for a rollback, while the
publish may just have won against the abort. So that timeout is an ordinary error here, decided after the load has been closed.

The first version read the worker's `Future` twice, although a read moves the value out. The tests of failed rechecks found that: they saw a success, or a crash.

**Cost.** A wait of over 20 ms can end up to 200 ms after its blocker.

**Tests.** `test_large_write_locks.py`. The locks of the first attempt on the primary were [another bug](bug-large-update-locks-rows.md).
