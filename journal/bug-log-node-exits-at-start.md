# A starting log node exited because of an outdated peer or a full disk

**Found.** By a model tester of the core. An emptied, added log node exited with "is not a member of the log" if the only running
peer had missed its addition, and the others then waited for it. A log node that had missed a change exited with 75 on a full disk.

**Cause.** The start took any response within 250 ms as final, and any failed write of the control file as fatal.

**Fix.** The node keeps asking until an active majority denies its membership. Reading showed the same mistake before the first
change: a recovering peer that counts another number of log nodes may only have another file, so only an active one ends the start.
On a full disk the recovery stores the configuration later, before the node counts for any quorum. Evidence of lost entries must be
stored before any other write, so for that the start waits for space.

**Cost.** While it waits, the node does not listen, so `status` shows it as `down`, and only its own log has the reason.

**Tests.** `test_the_cluster_restarts_beside_a_log_node_that_has_missed_its_peers` and
`test_a_log_node_that_has_missed_a_change_starts_on_a_full_disk`.
