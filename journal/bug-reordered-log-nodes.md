# Reordered log nodes made an intact node declare its disk lost

**Found.** By a model tester of membership, who swapped two entries of the cluster file and restarted one node.

**Cause.** A node's index was its position in the file, so it compared its log with another node's acknowledgments.

**Fix.** All processes sort the log nodes by name. `control` stores those names, and its incarnations are discarded if
they differ, as at an upgrade.

**Test.** `test_a_log_node_restarts_beside_a_dead_one_whatever_the_order_in_its_cluster_file`.
