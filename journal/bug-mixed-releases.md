# Nodes of two incompatible releases ran in one cluster

Found by a model tester of upgrades, on 9f900957. It came with [the decision](cluster-version-2.md) that this upgrade is a full stop, which was at first only written in the changelog.

**How it showed.** An operator replaced the primary and the standby first, as for an upgrade without stopping. `status --check` passed. Range reads then hung, and one `ALTER DATABASE` ended all three log
nodes, which could not parse its record. Nothing was lost, but the old executable could no longer be the primary.

**Cause.** The first term raises the cluster version, and only `finalize-upgrade` asked the other nodes for theirs.

**Fix.** A starting node asks the log nodes and the candidates, and exits if the first answer is of an older release than it can run beside. That refuses the very first replaced node, before it has written
anything. `status` shows such a node as `outdated`, for a host that was forgotten after a full stop.

Asking in each election was rejected: the candidate has already deposed the primary by then, and every failover would wait for silent nodes.

**Cost.** One round trip at a node's start, or up to a second if all those nodes are silent. Nodes of both releases that start at the same moment can still miss each other, and so can an old node that
starts later; only `status` tells.

**Test.** `tests/simulation/cluster/peer_versions_test.cc` has the check. CI has no older executable, so the refusal of 405b6710 itself was checked only with the tester's script.
