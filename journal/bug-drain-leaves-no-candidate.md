# Two drains around a failover left no node that could become primary

**Found.** By the log's simulation with new seeds: seed 4100525 of `KeepsAcknowledgedRecordsWhileMembersChange` never committed again after its faults had ended. About 3,200 other seeds passed. It was not shown on real processes.

**How it showed.** All log nodes were active and agreed, and nobody held a lease. Their configuration had both `primary` and `standby` as draining, and a draining node does not stand for election.

**Cause.** A drain was refused only for the current primary, on the assumption that the primary is active. But a standby can win an election before it learns of its own drain (inferred from the final configuration).
It then accepted the drain of the former primary. After its own restart, no candidate was left, and only a primary can cancel a drain.

**Fix.** The drain of the last active candidate is refused. In that seed, the new check refuses the drain of `primary`.

**Test.** `DrainingPrimaryRefusesToDrainTheLastActiveCandidate`.

**A seed does not replay alone.** This one passed by itself, and with logging turned on, but failed each time after the tests that precede it in the same process. A few containers are ordered by addresses,
such as `std::map<const NodeConfig*, ...>`, which is the likely cause. The log was obtained by raising the level from a debugger.
