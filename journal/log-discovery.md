# Finding the log's members

Code: `src/log_node/configuration_exchange.cc`, `src/log_client/log_search.cc`, `known_log_nodes.cc`. Model: `tests/models/log_discovery.pml`.

## Problem

A process learned a configuration only from the responses of log nodes that it already knew. If all of those had been replaced,
it waited for ever, although the current members were calling it. A model tester showed that on processes in four ways; see
[the bug](bug-nodes-lose-the-log.md).

## Options (reasoned about; only the last was built)

| Option | Verdict |
| --- | --- |
| The configuration number in every RPC frame | It adds bytes to every commit, and misses a node that nobody calls, such as an idle scan worker |
| Log nodes send the configuration, and the receiver stores it | An empty log node cannot check the sender. One node with another cluster's directory would impose its members, and a number never decreases |
| Every node stores the configuration, and starts from it | A primary's directory survives a restore of the log nodes and an accepted loss. It would bring lost members back, and report them to the log |
| **Addresses spread, as hints. A configuration still comes only from a log node's response** | The rules of [log-membership.md](log-membership.md) do not change |

## Rules

1. Once the log has a configuration, each log node announces its members' addresses twice a second: to each other node until that
   has the configuration, and to the log nodes for ever, because they can lose their disks.
2. The receiver asks those addresses, the members that it knows and the log nodes of its file. A log node drops the responses of
   other clusters by the same rule as in its recovery. Any other node takes only those of active log nodes with its cluster id.
3. A node other than a log node ignores announcements until it has reached the log once. Before, it has no cluster id and no log
   locations, and a copy of the cluster announces itself to the original's added nodes.
4. Those nodes store the addresses and the cluster id in `known-log-nodes`, and ask them while they have not found the log. They
   ignore the file if their own address has changed, or if the cluster file has only other log nodes.
5. A starting log node exits as a non-member only if an active majority says so. Until then it asks again, also the nodes of its file.

## Checks

The membership model already lets any node take any committed configuration at any time, so it covers the safety of this.
`log_discovery.pml` starts the three last members in any order, with any stored configuration, an empty disk or an old file. One may have a
full disk for a while, or stop. It asserts that each running one stores the latest configuration.

`log_followers.pml` replaces up to three log nodes beside a node that may pause and restart, a command and a standby that the primary's file
lacks. It asserts that the node finds the log, apart from the case below, and that `status --check` fails otherwise. Its rules for the command
and the standby are hardly more than their assertions; the cluster tests check those. Both models omit cluster ids and accepted losses.

`make test` checks all three, and that each fails without each of its rules. That takes under a minute and 1.2 GB, nearly all for the membership
model. These runs no longer use hash compaction: it skipped 5% of that model's states, and 19% of the followers', among them a planted violation.
The results for five nodes in [log-membership.md](log-membership.md) are therefore not exhaustive.
Five nodes, and the variant that counts a lost installation (16 million states), need `--all`.

A first version also made a listening node ask its file's log nodes during its recovery. The model passed without that, since
announcements cover it, so it was deleted.

## What remains

A node that was down during all replacements and starts with an old file does not find the log, by rule 3. Nor does an added node
that its file lacks, since only the log names its directory. Both need a file with one current log node, as commands do.
