# One host name whose lookups timed out prevented a failover

**Found.** By a model tester of the core.

**Cause.** All lookups of an event loop waited in one queue, behind those of the dead node.

**Fix.** Concurrent lookups of different hosts use different threads, up to 16 per loop, and each queue is bounded.

**Test.** `RpcTest.ResolvesAHostNameWhileTheLookupOfAnotherBlocks`.
