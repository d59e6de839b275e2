# `node add --dir` ignored the cluster's port range

**Found.** As a lead, by a model. A cluster that was created with `--base-port` got nodes on random ports.

**Cause and fix.** The command searched from a random port. It now takes the first free ports after those of all nodes that
the cluster has had.

**Test.** `test_an_added_node_gets_the_ports_after_those_of_its_cluster`.
