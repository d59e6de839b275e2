# Nodes kept state from before an accepted loss

**Found.** As leads, by model testers of the core and of the operator's tools; reproduced on real processes. A log node
that returned with a checkpoint after the new log's end stayed `recovering`. A controller that had read a given-up catalog
change ran no further round.

**Cause.** A checkpoint and a cached catalog could only move to greater LSNs.

**Fix.** A log node whose checkpoint contradicts what a peer has committed in a later term stores an empty checkpoint and
restarts. Any node that had read the log restarts when the election number jumps, as it does only for an accepted loss. It
notices that within about a second, not before its next answer.

**Failed attempt.** Comparing the terms of the two checkpoints missed a peer that had never truncated its log.
Requiring the full jump missed nodes that had started several elections after the term of the surviving log, as a model
tester of failover found. Half of the jump now suffices.

**Tests.** `test_nodes_discard_the_checkpoint_and_the_catalogs_of_an_accepted_loss` and
`NodeOfALaterTermThanTheSurvivingLogRestarts`.
