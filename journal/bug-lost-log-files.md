# Files that were lost under a running log node went unnoticed

**Found.** By a model tester of the log. After a log node's directory was emptied, or its `control` file damaged,
`status` showed it as up. A second, permitted loss then stopped the log until `accept-data-loss`.

**Cause.** The scrubber read only entries, through descriptors that outlive the files' names.

**Fix.** Every second the node compares each log file's inode and size with what it has open. After a loss it writes no
more entries, so it acknowledges none, and still serves its peers until it can restart and copy the log. The scrubber
compares `control`, `checkpoint` and `flush-mark` with what was last written, and rewrites them from memory. A node with
any unrepaired damage is `recovering` in `status`.

**Cost.** Commits stop while one log node has lost files and another is down.

**Tests.** `test_a_log_node_writes_lost_metadata_files_again`,
`test_running_log_nodes_whose_directories_were_removed_copy_the_log_again`.
