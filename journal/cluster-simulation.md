# The whole-cluster simulation

## Problem

The first version passed 6,000 seeds when the code was an hour old. Either the code was right or the simulation was
weak, so we planted bugs, counted which protocol steps the seeds reach, and reviewed the protocols against it.

## Design

A seed draws a cluster and small settings, and runs 20 s of faults against the production log nodes, page servers,
primaries, controllers and loaders. Clients run transactions, DDL, loads, aborts and scans. An observer follows the log,
and the checker replays that order on a plain map. Afterwards the cluster must recover, every replica of every table and
index must agree with the model, and no unused file may remain. SQL and the scan workers are not part of it.

| First version | Now |
| --- | --- |
| Faults at random times | 60% first wait up to 1.5 s for an acknowledgment, seal, publish, join, promotion, split, failover or truncation |
| A disk was lost only while every node was up | Also while others are down, and together with a power loss of all |
| Every machine returned | One may be lost for good, and a page server may be down for 15 s |
| 3 log nodes, 2 replicas | Also 5 and 3, which may lose two disks at once |
| Nearly any error of a scan or transaction was accepted | A scan with a valid lease may not find its history collected; unexpected permanent errors are violations |
| A read had to follow acknowledged writes | Also the writes that an earlier read saw |

## Planted bugs

Failing seeds out of 100. The first five are `tests/faults/planted_bugs/run.sh --simulation`; the others were one-line
edits. The last column was measured only for the bugs that had survived.

| Bug | First version | Aimed faults | Minority partitions |
| --- | --- | --- | --- |
| Acknowledgment after one copy | 3 | 0 | 10 |
| Stale page | 46 | 43 | |
| Publish applied twice | 87 | 90 | |
| Publish with one copy | 8 | 7 | |
| Cache not invalidated | 73 | 69 | |
| Uploads not synced | | 66 | |
| Log truncated at the applied position | | 49 | |
| Read leases ignored | | 84 | |
| Read without the primary's lease | | 0 | 0 |

We guessed that a power loss right after an acknowledgment would expose the first bug. It did not; a partition that
leaves the primary with one log node does. The last bug needs a deposed primary without a pending commit, which the
random workload practically never has. A directed test finds it with 8 of 8 seeds.

## Bugs in the product

| Bug | Found by | Fix |
| --- | --- | --- |
| **Data loss.** A rebuilt page server reported complete replicas although it lacked a sealed load. After the peer's disk was replaced too, the publish made both replicas incomplete for good | Review; a directed test failed 10 of 12 seeds | Such a replica is reported as incomplete |
| **Data loss.** A rebuilt server reported complete replicas while its previous disk had released the log that it still needed. A plain restart then discarded them all | 2 of about 2,000 seeds | It first flushes up to the log's end at its start |
| A server that skipped a truncated log collected leased history | Random seeds | The horizon no longer jumps |
| A leased scan failed if a shard moved and its table was then dropped | Random seeds | The scan asks all servers |
| An evicted server with a full disk was chosen as the destination again and again, so loads stalled beside a healthy spare | Review; a directed test | A server that cannot flush gets no shards |
| A replica could be evicted beside an old disk that had not replayed the last publish | Review only | The survivor must have applied it |
| **Data loss.** A replica was evicted beside a corrupt page that nothing had read | Review; without the fix a directed test fails 4 of 8 seeds, and 1 of 200 random seeds fails | The survivor verifies its files first |
| Replicas with different corrupt pages never recovered | Review; without the fix 18 of 200 random seeds fail | Repair by key range |

## Bugs in the simulation

- A missing index entry was reported on a deposed primary, whose result no client receives (2 of 2,900 seeds).
- A log node's disk was erased while another had not finished its first start: two empty disks (1 of 2,200). This was
  a wrong diagnosis; see below.
- After a power loss the observer needed 1 s to reconnect, and the log was truncated past it (1 of 3,400). It now sends
  a request every 200 ms. That changed the runs, so the failing one could not be replayed with the fix.
- That was not enough: a request to a host without power is lost, and the next followed only after its 1 s timeout (1 of
  4,500). The observer now repeats an unanswered request every 30 ms. With that enabled only after its last power loss, the
  failing seed passes.

A second review checked these three changes:

| Change | Verdict | Evidence |
| --- | --- | --- |
| No disk loss during a first start | **The product was at fault.** Two active nodes acknowledged commits while the third had not finished its first start. After one erased disk, two nodes each waited for two intact peers, for good. The first election now needs every log node, and the injector is as it was | `LogFirstStartTest` cuts the power at each disk operation of a first start, and failed at the 22nd |
| Index violations only if a client would receive them | The test was wrong: SQL sends nothing before the same wait. But the replacement waited for the end of the transaction, whereas a client receives each statement's result. It now waits at the statement | With "cache not invalidated", 40 seeds had 26 wrong lookups, and each variant reported all 26 |
| The observer's request every 200 ms | The test was wrong, since nothing retains the log for the observer. No check changed. The requests hide the reader's own detection of half-open connections, which has a directed test | Without that detection, `ResumesSoonAfterAllLogNodesLosePowerDuringItsPolls` fails 3 of 3 seeds |

Later changes had a second review too, by reading:

| Change | Verdict |
| --- | --- |
| The observer repeats a request every 30 ms | As strict. It changes only how soon the test's own reader reconnects, and a log that is truncated past the observer still fails the seed |
| Half of the seeds scrub every 60 s | Stricter. No check depends on the interval, corruption stays undetected for longer, and the other half scrub as before |
| The observer has a reader for each log node, which replaced that repetition | As strict. A failed read is no violation by itself any more, but a record that no node supplies is still reported as absent. The page servers still use a reader of all nodes |
| No page server loses data while a shard has a replica on a lost machine | Sound: that would be the loss of both copies, which nothing promises to survive |

## Clock drift

Simulated clocks drifted by 0.5%, although leases are documented to tolerate a difference of 12%. Now they drift by up to
5.6%, and 44% of them are at that limit, so two rates differ by up to 11.9%. The scan client's estimate of when a read
lease may have expired uses the same bound. The 135 tests of the log simulation and the 241 of the cluster simulation
pass. With the lease's margin cut from 12.5% to 5%, which the old drift could not reveal, 1 of the 135 fails.

## Coverage

`ClusterCoverageTest` fails unless the 200 default seeds reach every `ProtocolEvent`. In one run they had 2,585 faults,
90,000 logged writes and 152,000 reads; with the directed tests that took 147 CPU-seconds. Seeds that reached an event:

| Event | Seeds | Event | Seeds |
| --- | --- | --- | --- |
| Truncation, compaction | 200 | Lost machine | 78 |
| Page server rebuilt | 155 | Abort loses, wins the race | 77, 48 |
| Failover | 137 | Leased scan across a promotion | 74 |
| Copy and promotion | 131 | Load aborted by DDL | 55 |
| Log node rebuilt | 109 | Repeated seal | 48 |
| Collected history | 83 | Eviction | 4 |

## Aimed corruption

A random byte rarely hits a page that matters, and only one server was ever corrupted. Two faults now read the servers'
checkpoints and page indexes. One corrupts pages with disjoint key ranges on two replicas of a shard. The other keeps a
replica down until the log passes its limit, and corrupts a page of the survivor shortly before. Half the seeds scrub too
rarely to find the damage first. Of 2,400 seeds, all of which passed, 261 had a repair by key range, 77 a damaged
survivor with the log beyond its limit, and 112 an eviction.
