# Log membership

Code: `src/common/log_configuration.h`, `src/log_client/configuration_change.cc`. Model: `tests/models/log_membership.pml`.

## Problem

A log node was its index among the sorted names of each process's cluster file. A new address or count needed a full stop.

## Options (reasoned about; only the last was built)

| Option | Verdict |
| --- | --- |
| A configuration applies when its record is appended, as in Raft | Log nodes would parse records on the append path, and undo a configuration at a truncation |
| Configurations outside the log, ordered by term and number | A second consensus. Readers could follow a configuration that is later discarded |
| **A configuration applies once it is committed** | There is one sequence, so any process may take a newer one from any other. Appends carry only its number |

## Rules

1. A record changes one node. The primary proposes it only after a majority of the current voters has stored the current configuration, in its term.
2. Elections, pinned positions, derived commits and recoveries count no response that has a newer configuration.
3. A recovering node needs a majority of the voters as peers. The earlier rule, enough peers to intersect each quorum, is the same for odd counts.
   With four voters it accepts two, which can miss a quorum of the adjacent three.
4. A node joins and leaves through a state without a vote. So does a standby: `RestartProof` must await it before it can win a term, and until it cannot.
5. There are at least three voters. With two, a rolled-back node could recover from a peer that has missed the next configuration too.

A removed node keeps its index, so stored incarnations and acknowledgments keep their meaning.

## Checks

The model has two terms, three successive configurations, and one loss of a disk, in four forms. It takes incarnations as given, and omits
leases, `RestartProof`, recovery from all peers and changes of standbys. Only the simulator covers those.

| Voters | States | Result |
| --- | --- | --- |
| 3, 4, 3 (a replacement) | 7.5 million | No violation |
| The same without rule 1, 2 or 3 | 0.16, 0.09 and 1.0 million | Each lets a reader miss a commit |
| 5, 4, 3, with hash compaction | 169 million | No violation |
| 3, 4, 5, with hash compaction | 183 million | No violation. It takes 18 minutes and 10 GB; a first run had stopped at 180 million, at a limit of 8 GB |

`LogMembershipFaultsTest` changes six log nodes and three candidates at random under the log's random faults, with empty and rolled-back disks.
Each process starts from the original cluster file. Seeds 17 to 1,216 passed, with 58,033 changes.

The simulation of the whole cluster replaces log nodes, primaries, standbys and controllers under its random faults, and also together with
stalls, partial partitions and switchovers. At first 27 of its 54 seeds failed:

- 24 corrupted the heap. A primary that released its lease moved its channels to a new configuration, but did not resize `start_tokens_`.
  The log's own simulation has no switchovers, and the cluster test with one had passed by luck.
- 3 reported lost commits, because the observer followed only the original log nodes.

After both fixes, these and 280 further seeds of each of the two tests passed.

## Found by reading

- The primary and `accept-data-loss` pass uncommitted catalogs to the member registry. Configurations therefore have their own entry point.
- A copy of a cluster has the original's added log nodes in its control files, and could count them as its own. A log node at a new address now
  needs a file entry for every log node.

## An accepted loss

`accept-data-loss` can lose a change that an absent node has stored. With consecutive numbers, the next change reused its number, and without a
next change the returning node imposed the lost members.

| Option | Verdict |
| --- | --- |
| Each accepting log node raises its number | Two nodes accept at different times, so the later one could undo a change in between |
| Order configurations by skipped term, then number | Every process would need the skipped term before it hears of any configuration |
| Renumber in each term's first record | The primary does not know its uncommitted tail yet, and every failover would write the control files |
| **Numbers begin with the election's number, and the first primary after a loss renumbers** | An accepted loss already skips the forgotten terms. It costs one record, before that primary serves |

No numbering helps if a majority of the lost configuration returns, cut off from the others: it is then a cluster of its own.

## A second reading

A model that had not written the protocol read it together with elections, restarts, empty disks, accepted losses and restores. It found three faults.

| Fault | Evidence | Fix |
| --- | --- | --- |
| Rule 1 counted a node that had reported the configuration, then lost its disk, and recovered from peers that did not have it yet. After the next change, that node and one stale peer were a majority of the first configuration | The model read all nodes in one step, which hid it. With the report kept, `COUNT_LOST_INSTALLATION`, a reader misses a commit, after 15.7 million states. It was not reproduced on processes or in the simulator | The count uses the incarnations, as commits do: the peer that reports later knows of the restart |
| A process merged a later configuration into the one that it had. A log node that returned after an accepted loss kept the lost members as voters, under the new number, and passed them on | A unit test. The cluster test missed it, because a starting node asks its peers before it reads its own disk | A configuration replaces the members, and a name can get another address |
| With an outdated cluster file, `accept-data-loss` continued from a removed log node and rewound the page servers, while an added node ran with the whole log | Reproduced on processes: acknowledged commits were lost | It asks the log nodes that only the page servers' catalog names, and refuses if one has a longer log |

The third fix needs a page server that has applied the addition. A backup stores no state of the log's members that a restore uses.
