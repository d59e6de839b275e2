# The controller can move the same shards back and forth without end

**Found.** By `ClusterRecoversAfterEveryDiskWasFullAcrossAPowerLoss` with seed 930136, one of about 300 new seeds. No data was lost. It was not seen on real processes.

**Cause.** The planner accounts for a running move only when it reaches that move's map. So the new moves of earlier maps overshoot, and are then reversed.

**Fix.** The planner accounts for the running moves of all maps before it plans a new one.

**First attempt.** With the same change, the 200 seeds of `ClusterCoverageTest` no longer reached a load that reuses work: the random faults had hit that only by
chance. The injector now has a fault that restarts the drivers after they have saved their progress, and 33 seeds reach it.

**Test.** `PlacementPlannerTest.ConvergesIfTheMovesOfSeveralTablesStartInDifferentRounds`.
