# `cluster down` left a node running, and `cluster start` started nothing

**Found.** By model testers of operations and of clients, and in a model's review.

**Cause.** Both commands looked once for the lock of `node.lock`. A node has none while it restarts itself or after its
directory was deleted, and a killed one keeps it until it has exited.

**Fix.** `cluster down` also finds the processes that serve its cluster file. `cluster start` and `cluster up` keep
looking until the node answers.

**Tests.** `test_a_node_whose_data_directory_was_deleted_is_stopped`,
`test_a_node_that_exits_during_the_command_is_started`.
