# Nodes that outlived a restore kept the abandoned history

**Found.** By a model tester of the operator's tools. After a restore of all log and page server directories, a scan worker
that had kept running failed every scan. With a primary that had kept running, nothing committed.

**Cause.** Such nodes restarted only for another cluster id or an accepted loss. A complete restore is neither.

**Fix.** Each reader of the log remembers the last position that it has returned. The node restarts if a majority's log ends
before it for 2 s, or if the log has a new term and does not contain it. The delay lets a primary resend records from its memory.

A running primary may also tell the log nodes what they had acknowledged. They then wait for an operator, as they should.

A model tester of the fix found that `sidedb load` kept an extract position of lost commits while it read a pipe. The command
now makes the same checks, and fails (`test_a_load_fails_if_its_extract_position_is_lost`). A model tester of the fault promises
found that other loads then exited with 1 too, although a retry succeeds; they now exit with 75
(`test_a_load_without_an_extract_position_may_be_retried_after_an_accepted_loss`).

**Cost.** Each such node asks the log nodes for their state once a second.

**Test.** `test_nodes_that_outlive_a_restore_of_all_directories_discard_their_caches`.
