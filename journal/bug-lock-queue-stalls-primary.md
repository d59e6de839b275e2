# A long queue for one lock stalled the primary

Found by a model tester of resource limits. With 1,000 waiters for an advisory lock, unrelated updates took seconds.

**Cause.** Each waiter had an edge to every waiter ahead, and searched all edges for a cycle every 200 ms.

**Fix.** A waiter has edges to the holders and to at most one waiter of each mode. The search runs only if its edges
have changed, and its checks are at least 1 ms per queued request apart.

**Cost.** In a queue of 1,000, a deadlock that forms after the first check is reported up to 1 s later.

**Test.** `test_long_lock_queue_uses_little_cpu_time`.
