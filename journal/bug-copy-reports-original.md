# `cluster up` of a copy reported the running original as its own

**Found.** By a model tester of operations. The command exited with 0, and a `DELETE` through its URL reached the
original.

**Cause.** Any answer on a node's port counted as that node's.

**Fix.** No node is started unless the ports of all stopped nodes are free. A node also locks a second byte of
`node.lock` once it listens, and the command waits for that lock.
`node add`, `drain` and `remove` refuse a `--dir` in which no node runs, after a model tester of the fix had removed the
original's page server through a copy.

**Test.** `test_a_copy_of_a_running_cluster_starts_no_node`.

**Still open.** A model tester of the operator's tools found that `cluster start` on a copy starts a node that is down in the original, and that node joins the original
(`test_a_copy_does_not_start_a_node_that_is_down_in_its_running_original`). Probing the ports of all stopped nodes was not tried: it could fail a node that starts at that moment.
