# A primary that reached no page server was never replaced

**Found.** As a lead, by a model that read the code.

**Cause.** The lease depends only on the log nodes.

**Fix.** The primary and the standbys ask the page servers for their status every 2 s. After five probes in which only a
standby gets a response, the primary restarts.

**Failed attempt.** In the simulator the restarted primary won the next election. It now probes at its start, and waits four
leases if it is still cut off.

**Cost.** A silent page server delays the start of a primary or standby by 250 ms.

**Test.** `PrimaryWithoutPageServersIsReplacedOnlyByAStandbyThatReachesOne`.
