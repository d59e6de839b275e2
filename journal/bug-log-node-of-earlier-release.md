# One log node that missed an upgrade made the others look rolled back

**Found.** By a model tester of the operator's tools. With one log node of release 0.2.0 running, both upgraded ones durably marked their intact
directories as lost. Only `accept-data-loss` ended the wait, also after that node was upgraded.

**Cause.** An upgrade discards the stored incarnations. The old node still reported them, and a peer that remembers a later incarnation proves a rollback.

**Fix.** A recovering node ignores the state of a peer of an earlier release, and names it in `sidedb status`. The RPC that announces an incarnation has
a new name, so that an old node cannot store its own in an upgraded one either. That half was checked only by a script, with two nodes of 0.2.0.

**Test.** `LogProofTest.PeerOfAnEarlierReleaseIsAwaitedAndShowsNoRollback`.
