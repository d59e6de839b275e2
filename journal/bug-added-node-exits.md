# An added node exited if it started before the log

**Found.** By a model tester of membership, with a cluster file from before `node add`.

**Cause.** The node tried for 10 s to read its definition from the log.

**Fix.** It waits without a timeout, and logs why. Without a majority, one recovering log node can supply the definition,
because `accept-data-loss` restarts page servers at that time.

**Test.** `test_an_added_node_that_its_cluster_file_lacks_waits_for_the_log`.
