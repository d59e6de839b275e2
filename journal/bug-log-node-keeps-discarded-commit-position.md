# After `accept-data-loss --force`, no primary could commit

**Found.** By `test_shards_that_have_left_all_their_servers_are_restored`, once, on an overloaded machine. Each candidate won its election, and then abandoned
its term because no majority stored its first record. One log node had never restarted, and two stayed at the position of the loss.

**Cause,** inferred from the logs and then shown in a unit test. A log node that finds a peer's checkpoint before its own commit position restarts, because nothing else lowers that position.
But it compared the two before it wrote the checkpoint. During that write, a third node that still had the old log could report the old commit position.
The node then had a log that ended before its commit position, and refused every append. It also passed that position on with its checkpoint, so the third node saw no
reason to restart, and ended in the same state.

**Fix.** `LogStore::install_checkpoint()` compares them again under its lock, when it replaces the log, and restarts the node.

**Test.** `LogStoreTest.AppendsAfterACheckpointThatDiscardsCommittedEntries`.
