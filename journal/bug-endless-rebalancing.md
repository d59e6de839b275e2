# The controller can move the same shards back and forth without end

**Found.** By `ClusterRecoversAfterEveryDiskWasFullAcrossAPowerLoss` with seed 930136, one of about 300 new seeds. No data was lost. It was not seen on real processes.

**Cause.** The planner accounts for a running move only when it reaches that move's map. So the new moves of earlier maps overshoot, and are then reversed.

**Not fixed.** A trial change accounted for all running moves first. That seed then made 5 copies instead of 804. But the 200 seeds of `ClusterCoverageTest`
no longer reached a load that reuses work, probably because the random sequences shifted, and there was no time to settle that.

**Test.** `PlacementPlannerTest.ExpectedFailureNewMovesAccountForTheRunningMovesOfLaterTables` shows the needless moves, though not an endless series.
