# A table created just after `node add` got too few replicas

**Found.** By `MembershipSimulationTest` with seed 960111. With `replica_count = 3` and three page servers, its tables had two replicas, and the loss of two disks lost a
shard. It was not reproduced on real processes.

**Cause.** The primary learns of added nodes from the log nodes, a little after their commit, but took removals from its own catalog at once. A table keeps the count
that it was created with.

**Fix.** The primary updates its list of nodes from its catalog before it places a table.

**Test.** `PageServerHealthTest.CountsAServerThatOnlyTheCatalogHasAdded`.
