# A primary that reached no page server was never replaced

**Found.** As a lead, by a model that read the code.

**Cause.** The lease depends only on the log nodes.

**Fix.** The primary and the standbys ask the page servers for their status every 2 s. After five probes in which only a
standby gets a response, the primary restarts.

**Failed attempt.** In the simulator the restarted primary won the next election. It now probes at its start, and waits while
it is still cut off. A model tester of failover found two faults in the first version:

- The primary restarted every 17 s for a standby that reached no log node. A standby now also probes the log nodes, and counts
  only if it reaches a majority.
- The restarted node waited only once, so two candidates without page servers could replace each other repeatedly. Waiting
  longer still let each of them win once, so such a standby now also restarts, before the primary does.

**Cost.** A silent page server delays the start of a primary or standby by 250 ms. With several standbys, one that reaches no
page server restarts once, also beside a healthy primary.

**Tests.** `FailoverTest` in `tests/simulation/cluster/failover_test.cc`.
