# Partial partitions stopped maintenance

**Found.** As leads, by a model that read the code; reproduced on real processes.

**Symptom.** Two controllers that did not reach each other took the role from each other, and each takeover reset the
timeouts of loads and page servers. A controller without the log kept the role. A page server that was cut off only from the
log kept its replicas, which every load of those shards needs.

**Cause.** A node counted as working if it answered the controller.

**Fix.** The active controller sends the primary a heartbeat after each read of the log, and another one claims the role when
the primary has had none for 3 s. A page server that has had no contact with the log for 3 s refuses the controller's polls.

**Cost.** If the primary and the controller fail together, the 3 s start at the election.

**Test.** `tests/faults/test_node_partitions.py`.
