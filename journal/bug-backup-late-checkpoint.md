# A paused loader's checkpoint could replace the layers of its repetition

**Found by** a model tester of backups, as a lead from the code. It was not seen on a cluster.

**Cause.** Two attempts at one checkpoint can adopt different full layers, and then merge different small layers into their layer of the log.
Both gave that layer the same name. A late attempt replaced its index, so later checkpoints silently lacked rows. It also replaced the
checkpoint, on whose list of layers expiry may have relied.

**Fix.** A layer of the log has a random number in its name, and a checkpoint is written only if it does not exist.

**Cost.** The layers of a failed attempt stay until their position expires.

**Test.** `LateCheckpointKeepsTheLayersOfItsRepetition` in `tests/unit/archive/archive_writers_test.cc`. It uses the new
signatures, so it was not run against the old code.
