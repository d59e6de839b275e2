# Idle cursors and lock waiters delayed other reads

**Found by** a model tester of the [queue for large reads](bug-burst-of-large-reads.md), which caused it. No release has it.

**Effect.** One `WITH HOLD` cursor of 40 MB kept the session memory busy on a primary with one event loop and nothing to compute.

| Request | Before | After |
| --- | --- | --- |
| A read of 60 KB beside 64 new cursors that are idle | 7.7 s | Under 0.01 s |
| The same beside 64 updates that wait for one row | 7.7 s | Under 0.01 s |
| One session opens 40 cursors | 4.1 s | 0.07 s |

**Cause.** A statement kept its permit until its end or for 1 s, also while it did no work. The loop then admitted 8 statements a second.

**Fix.** It releases the permit when its portal is suspended, and before it locks a row. A shorter timeout was not tried: it would end the queue's effect on a slow machine.

**Cost.** A statement does not queue again, so a cursor's later fetches and the rest of a locking statement are not limited. That was already so after the first second.

**Still open.** A statement keeps its permit for up to 1 s while it waits for an advisory lock, a scan worker or a client that does not read. A transaction with only
table or advisory locks queues, although others may wait for it.

**Test.** `tests/cluster/test_large_read_permits.py`.
