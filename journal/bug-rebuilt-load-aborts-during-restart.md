# A load that had rebuilt lost uploads failed while their second replica restarted

**Found.** By CI, once, in `test_uploads_that_are_overwritten_while_all_replicas_are_down_are_built_again`. The load exited with 75 and published nothing.

**Cause.** The test starts two page servers one after the other. The driver rebuilt the damaged objects as soon as the first was back, and then could not reach the second.
It aborts in that state, because its old seal keeps a dead server from being replaced. But it did so at the first refused connection.

**Fix.** It aborts only once that state has lasted 15 s, which is also the default time before a server's replicas are replaced.

**Cost.** If the server never returns, the load fails 15 s later.

**Test.** `test_rebuilt_uploads_wait_for_a_replica_that_restarts`.
