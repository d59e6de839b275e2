# Campaigns after the speed work on segment format 2

The stored format, shared merges, the publish's cache checks, uploads, read confirmation, early replies, log writes,
distributed queries, the workers' cache, index scans and the binder had changed. The campaigns ran on six cores of one
busy machine, by a tester who had written none of that, so they are much smaller than the earlier ones.

## Failures

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Log seed 931167 | **An acknowledged record was lost.** A node with a truncated last write formed a majority with a lagging one | The write had extended its file, for lack of a spare one, and the power failed before the mark had the new size. The speed work did not touch that path | 07a6391: such a write syncs the mark too. Its cost was not measured |
| Reading the binder | An early reply showed a value that was not durable | `UPDATE t SET id = v` replied early, and the count of a later `UPDATE` by key then showed `v` | 4bff217: an assigned primary key waits |
| Directed seed 920027, and 700041 before | No eviction from a full disk | The test was wrong: its server had no replica yet | 8f3e256: it waits for one. The limits and assertions are unchanged |
| `test_scan_resumes_after_a_page_server_fails` under `force_distribution` | It hung | Its precondition fails, since the first batch of a streamed stage reads the whole table. Without that assertion it passes | None: it does not run with that setting |

Two attempts to provoke an extended file through a whole simulated cluster, with large records and with a nearly full
disk, passed without the fix. The test therefore drives `LogDirectory` itself.

## Sizes

About half of the history checker's runs had `--namespaces`. None had a violation.

| Commit | Runs, from seed | Faults | Commits on the primary | Scans | Loads |
| --- | --- | --- | --- | --- | --- |
| 3c3960a | 12 from 11001 | 676 | 110,686 | 12,208 | 2,936 |
| 28e239f | 12 from 12001 | 860 | 207,898 | 12,577 | 3,835 |
| 8f3e256 | 9 from 13001 | 669 | 135,786 | 11,196 | 3,068 |
| 8f3e256 with the log's fix | 4 from 14001 | 226 | 43,368 | 2,530 | 717 |
| 07a6391 | 1, seed 15002 | 54 | 14,315 | 858 | 228 |

| Simulation | Commit | Seeds | Failing seeds |
| --- | --- | --- | --- |
| Cluster | 3c3960a, 28e239f, 8f3e256 | 600, 500 and 600, from 900,001 | None |
| Directed faults, identity, membership | 28e239f, 8f3e256 | 30 each, from 920,001 | 1 |
| Log | 3c3960a, 8f3e256 | 600 and 1,200, from 900,001 | 1 |
| | 8f3e256 with the log's fix | 2,700, from 950,001 | None |

The checker's tables are too small for several stripes or an index scan. So a temporary recorder ran one serial writer
of transactions and loads on 200,000 rows, and compared aggregates, joins, `LIKE`, index and range reads with a model.
Nodes were killed and paused, and page servers lost their directories or had flipped bytes. Worker caches had 256 KiB to
64 MiB. Seven runs began with release 0.1.0, and had page servers killed right after the upgrade. No answer differed.

| Commit | Runs | Faults | Loads | Received merges | Scan queries | Index scans |
| --- | --- | --- | --- | --- | --- | --- |
| 3c3960a | 7 | 229 | 412 | 592 | 7,142 | 2,110 |
| 28e239f | 5 | 224 | 401 | 360 | 5,667 | 1,664 |
| 8f3e256 | 4 | 178 | 290 | 334 | 5,212 | 1,361 |
| 07a6391 | 1 | 23 | 33 | 16 | 392 | 97 |

With a read lease longer than any pause, as on the last three commits, no scan lost its snapshot.

Without faults, 1,860 queries on 3c3960a were compared with PostgreSQL: filters on 18 indexed types, and distributed shapes.
They differed only in the refusal of `WITH TIES`, and in which of `0` and `-0` was the minimum. On 28e239f, 25 tables of
random shapes, with up to 200 columns and values of over 64 KiB, matched a model through loads, deletions and merges.

## Planted bugs

| Bug | Found by |
| --- | --- |
| A read after an early reply does not wait | The history checker, seed 2 but not 1 |
| An abandoned fragment counts as done | The history checker, seed 1 |
| A merge's sender does not flush up to the cutoff | The cluster simulation |
| Cached rows ignore a publish's key filters | The cluster simulation; not the checker's seed 1, whose cache has 64 KiB |
| A merge's receiver does not record the collected history | Not the cluster simulation's 200 seeds, and no test of shared merges. 5c80ece adds one |

## Review of the changed tests

| Change since fd6edf6 | Verdict |
| --- | --- |
| The checker always had `force_distribution` and `large_merge_bytes = 1` | **Weaker in coverage**: no scan stayed on one worker, and no table used the merge rules of small shards. Since 362f020 both are drawn |
| The checker's workload was unchanged | It had no early reply and no partitioned stage. 362f020 adds both |
| Three scan workers, and a round of their outages | Stricter |
| The simulation draws `large_merge_bytes` | As strict: a third of the seeds keep the default |
| Corruption hits row blocks instead of pages | As strict for rows. It never hits a column copy, which unit tests and flipped bytes on processes do |
| A confirmed read may pause after it takes its round | Stricter: the term is still noted first |
| Four planted bugs were rebased | The same bugs; all nine patches applied to 3c3960a |
| `find_decoder` in `test_load_faults.py`; `delays_each_write` in the simulator | As strict: the decoder is still the one killed, and the option is off in the fault tests |
| 15e8660 repeats two observations in `test_scan_distribution.py` | **Weaker**: that all workers take part, and that backups overtake a slow one, now need to hold only once in 120 s of repeats. The answers are checked as before |

362f020 and the fixes above have had no second review. These campaigns did not cover separate machines, power losses of
real processes, tables of several large segments, spilled exchanges under faults, or the commit p99. They also missed the
crash of a scan worker that 6b45b9c fixes.

# Campaigns after release 0.1.0

Log recovery, cluster identity, read confirmation, commits in parts, labels, repair, queue tables, authentication and the
publish had changed. The campaigns ran on twelve 8-core virtual machines, by a tester who had written none of that. No
run lost data or returned a wrong answer. They found one hang, one crash and one log that needed an operator.

## Failures

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Checker 5109, and 8 of 5301-5372 | A final read of 1,000 rows was never answered, also on a new connection | The server sent TLS records of 16 KiB, of which libpq may read only 8. The end of the result stayed in the client's TLS library, while the client waited on its socket. psycopg reads again after 0.1 s, which hid it | b161e0f: records of 8 KiB |
| Checker 5150, 5158 | A deposed primary aborted instead of restarting | Linux refuses new threads during `execv()`, and a long section was detached at that moment | 3245246: the loop waits for its section, and an exception during `execv()` no longer aborts |
| Log 500320 | The log waited for an operator after the second of two rebuilds | The first node restarted before it had caught up with what its lost disk had acknowledged, and took that for a rollback | 8f80505: an acknowledgment names its incarnation |
| Membership 700323, 700441, 702349 | DDL failed with `40001` at `READ COMMITTED` | Its page server was removed before it committed. Release 0.1.0 has the same refusal, which the oracle does not allow | [Fixed later](bug-page-server-removal.md); the oracle is unchanged |
| Directed 700034 | `SealOfLostObjects...` found no open load | The scenario's precondition: its load had been aborted | None |
| Directed 700041 | `ShardsOfAPageServerWhoseDiskStaysFull...` saw no eviction | The primary logged one, and loads continued. The server seems to have had only joining replicas, which the test does not count | None |

For the hang we suspected the new empty ranges, a shard that moved at that moment, and a lost wake-up of the event loop.
All three were wrong. A temporary recorder that paused its clients and read whole ranges after each recovery raised the
rate from 1 in 108 runs to 8 in 72, and kept those clusters running. In each, one more `PQconsumeInput()` completed the result.

## Sizes

The history checker ran with `--faults 60`, three clusters on a machine, and a third to a half of the runs with `--namespaces`.

| Commit | Seeds | Faults | Failed runs |
| --- | --- | --- | --- |
| 30070ca, before the new publish | 5001-5036 | 2,589 | None |
| The same, with large commits and queues | 5101-5172 | 5,365 | 3 |
| f6d64f3 | 5201-5272 | 5,182 | None |
| 30070ca and 69a4bc9, with the temporary recorder | 5301-5372 | 4,746 in the runs that ended | 8 |
| 37c75ed, with all three fixes | 7001-7108 | 7,835 | None |
| eb2c4e0 | 8001-8072 | 5,308 | None |
| 1380a8d | 9001-9036 | 2,651 | None |

The last three had 3,012,879 committed transactions on the primary, 159,997 scans and 24,894 published loads.

| Simulation | Commit | Seeds | Failing seeds |
| --- | --- | --- | --- |
| Cluster | f6d64f3 | 4,800 from 500,001 | None |
| | 69a4bc9 with the log's fix | 9,600 from 600,001 | None |
| | 37c75ed | 24,000 from 700,001 | None |
| | eb2c4e0 | 4,800 from 800,001 | None |
| Membership | f6d64f3 | 960 from 500,001 | None |
| | 37c75ed | 2,400 from 700,001 | 3 |
| Log | f6d64f3 | 19,200 from 500,001 | 1 |
| | 69a4bc9 with the fix | 38,400 from 500,001 | None |
| | 37c75ed | 19,200 from 700,001 | None |
| Directed faults and cluster identity | 37c75ed | 192 from 700,001 | 2 |
| Engine model, loads, page server | 37c75ed | 9,600, 960 and 480 from 700,001 | None |

On separate machines, three log nodes, three page servers, the primary and the standby had one each, the other roles
shared one, and the recorder had another. All three runs used the same data directories, with credentials and TLS.

| Commit | Faults | Commits on the primary | Scans | Loads | Violations |
| --- | --- | --- | --- | --- | --- |
| 30070ca | 36, drawn at random | 44,942 | 8,342 | 1,119 | None |
| 69a4bc9 | 16 | 32,674 | 6,290 | 889 | None |
| 37c75ed | 22 | 44,823 | 9,310 | 1,279 | None |

The last had power losses of all nine machines, of all log nodes (four times, once with slow disks), of all page servers
(twice, once during a rebuild), of both primaries, and of two log nodes after which only one returned beside a stale one.
It also had one-way and two-way partitions, pauses, and an emptied log node and page server.

## Planted bugs

Each patch was applied and built by hand, and run with the commands of `run.sh`. All patches apply to 1380a8d.

| Bug | Found by |
| --- | --- |
| A page server joins any log | `ClusterIdentityTest`, seed 1 |
| Reads under a stopped clock | The cluster simulation, first with seed 182 of the default 200 |
| An inserted row stays in an empty range | The history checker, seed 1 |
| A damaged tail passes for a torn one | The history checker, as a lost commit in 1 of seeds 2-13, and in 5 after eb31d4d. In 3, and then 4, more the cluster did not recover |

The round for the last bug killed the late log node first. The primary then sent one more write, to the damaged node
alone, so the damage hit no commit. It now kills the primary first.

`run.sh` ran whole on 1cbd6cfc with the history checker, and on 11fbc7d3 with the simulator. Each of the nine bugs was found by at least one of them.
The checker found all seven that name a rule, six with seed 1 and one with seed 3. The simulator found eight. It **misses the inserted row in an empty range** in all its 314 runs, so `run.sh --simulation` exits with 1.

## Review of the changed tests

| Change since 3262d73 | Verdict |
| --- | --- |
| A refused label in the simulation's load client | As strict. The refusal passes only if one of the label's tables is gone, and the label's row count and LSN are still checked. That it must be refused is left to `test_load_labels.py` |
| The injector of processes | Stricter: an old log directory may now coincide with other outages. Its new round was nearly without effect; see above |
| `SERIALIZABLE` and savepoints in the checker | Stricter. The one edge that it now omits leads from a commit to itself |
| Constrained tables in the checker | New, but any refusal of such a load passed. Now it needs a reason |
| The simulation accepts a data loss if one log node is lost and another has an uncertain tail, or a single node has one | **Weaker in liveness, by design**: the product used to guess, and now waits. A lost commit still fails the run. `docs/guarantees.md` now names the case |
| A frozen writer is exempt from the check of leases | As strict: frozen writers are new, and their confirmed reads are checked instead |
| Old and damaged log disks in both simulations | Stricter: copies and damage run with default settings instead of an hour's grace. Snapshots remain, in half of the cluster's rollbacks |
| Large corrupt pages became unreadable instead | Weaker: this fault no longer flipped their bytes. Half of them are flipped again |
| The model's range reads ignore a tombstone of an absent key | Sound: the result is the same without that tombstone. The deletion of the last row must still be durable, and point reads are unchanged |
| The model lets a load rewrite a locked row | As strict: the row's bytes must still be the same when the lock ends, and locking it again may no longer fail |
| `PublishTest` no longer requires a publish beside overlapping long transactions, nor a wait for `FOR KEY SHARE` | A changed promise, in `docs/loading.md`. The limit on a transaction's wait fell from 250 to 10 ms |
| The oversized result row needs a larger `memory_bytes`; CSV tests pass new options; some refusals changed their SQLSTATE or became results | Changed behaviour, with equally exact expectations |

The additions to the checker, the new order of the kills and the flipped pages have had no second review.

## Promises that no recorded history checks

| Promise | Its tests |
| --- | --- |
| Commit p99 within twice its idle value; a publish holds transactions for less than 10 ms | The benchmarks; `PublishTest` in simulated time |
| A load that leaves a locked row's bytes unchanged does not wait. Every version in a history names its writer | `EngineModelTest`, `PublishTest` |
| A label is compared by its bytes, options and tables, and a generated one expires; `--since` with a timestamp; `COPY` loads | `test_load_labels.py`, `test_load_modes.py` |
| Grants, passwords and revocations, also across a failover | `test_roles.py` and `test_authentication.py`; none under random faults |
| A stopped clock, another cluster's directory, `EIO`, volume snapshots, `accept-data-loss`, added and removed nodes | The simulations, `test_log_recovery.py` |
| The parts of an unread commit stay in the log | `test_large_commits.py` |
| Snapshots of dropped tables; `SKIP LOCKED`; the sessions of vanished clients | `test_dropped_history.py`, `test_queue_tables.py`, `test_client_partitions.py` |

# Campaigns before release 0.1.0

## Problem

Earlier campaigns had a few thousand seeds, preceded the last speed changes, and ran on one machine, where SIGKILL keeps
unsynced writes. These ran on virtual machines, by a tester who had not written the product. No run returned a wrong
answer to a client, but one seed lost a published load.

## Simulation

| Commit | Seeds | Failing seeds |
| --- | --- | --- |
| 78fd41e | 30,600, from 200,001 | 202595, 215529, 216286, 222100 |
| The changes of 619b1de, before the last speed work on loads and the larger clock drift | 28,000, from 300,001 | None |
| 3cf7316 | 93,375 of the first 100,800; stopped for the fix | 47940 |
| 43c54e3 | 1 to 100,325, with 1,174,318 faults | 54886 |
| c178c4d | 1 to 1,200, and 54886 | None |
| 01a2345, with all fixes | 100,800, from 400,001 | None |

A seed took 0.4 to 1.2 CPU-seconds, depending on the machine. A second reading of the three product fixes below found no
fault, and neither did one of the wider lease margin that came with the larger clock drift.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 47940 | **Data loss.** Three shards had no complete replica | A partition and a failover delayed a seal by 4 s. Meanwhile a prepared server lost its disk and was rebuilt. It looked complete, because only a seal reveals a missing load. The load was published with one copy, and that disk was lost next | 43c54e3: the driver prepares the replicas again after the seal. That adds a request and a synced manifest write per server; the time was not measured |
| 54886 | Loads stalled for good | The same sequence, now detected, but the second server never returned. The driver rebuilt the objects and waited for its replacement. The controller did not copy the survivor, which lacked the objects of the old seal | c178c4d: the driver aborts the load, which removes the seal |
| 215529 | A load failed with 72000, which is not retryable | The primary's read lease expired in a partition, during a probe of the publish | a383975: the publish is repeated |
| 216286 | Loads stalled for good | The test was wrong. A new table got a replica on a machine that was lost, while the spare was down. The injector then corrupted the only copy, although the status showed an under-replicated shard | 619b1de: no page server loses data while a lost machine has a replica |
| 202595, 222100 | The observer missed records | The test was wrong: nothing retains the log for the observer. Its reader waited for one slow log node after the other two had refused a request | 619b1de: one reader per log node |

The first three have directed tests, which fail without their fixes with 6, 10 and 7 of 12 seeds. Seed 216286 passed
with the injector's change alone. The observer's change alters every run, so its evidence is that the failure did not
recur in 220,000 seeds.

For 47940 we also considered reporting a restarted server as incomplete while any older load is open. That would show
under-replication for the whole of a long load, and block replacements as in 54886.

Not changed: any log reader, and so a page server, can wait up to 1 s for one slow log node after the others have
refused its request, as they do while they restart.

## Real processes

The history checker ran with `--faults 60`, two clusters on each 8-core machine, and half of the runs with `--namespaces`.

| Commit | Seeds | Faults | Failed runs |
| --- | --- | --- | --- |
| 78fd41e | 1001-1004 | 245 | 1002 |
| 3cf7316 | 2001-2024 | 1,815 | None |
| 43c54e3 | 3001-3016 | 1,208 | None |
| c178c4d, on the development machine | 4001 | 69 | None |

With seed 1002 a killed log node could not listen again. `cluster up` had assumed that ephemeral ports start at 32768,
and on that machine they start at 16384. 8bec550 reads the range.

The campaign on 43c54e3 had 451 kills, 415 pauses, 105 empty and 72 old directories, 79 flipped bytes, 35 full disks, and 26
one-way and 25 two-way partitions. Its clients completed 255,741 transactions, 14,060 scans and 3,167 loads; 375
outcomes were unknown.

## Separate machines

Three log nodes, four page servers, the primary and the standby had a machine each. The other roles shared one, and the
recorder ran on another with `--cluster`. A power loss killed a machine's processes and dropped its unsynced writes.

| Commit | Faults | Transactions | Scans | Loads | Violations |
| --- | --- | --- | --- | --- | --- |
| 78fd41e | 11 | 29,615 | 1,813 | 614 | None |
| 3cf7316 | 16 | 45,960 | 3,206 | 1,000 | None |
| 43c54e3 | 16 | 51,153 | 4,032 | 1,254 | None |

The last two runs had these faults:

- Power loss of a log node, of a page server, of the primary (twice), and of all ten machines at once (three times).
- Two-way partitions of the primary with one log node, and of a page server. One-way partitions from the log nodes to
  the primary, from the primary to the log nodes, and from the primary to the page servers.
- A page server's disk capped at 20 requests per second. All log disks capped at 100, across one of the power losses.
- A log node and a page server destroyed together, and replaced by new machines.

The log nodes were replaced under load. On 3cf7316 the page server's replacement started just after the clients had
stopped. On 43c54e3 it was not replaced: its shards were copied to the others, and the final state, read by hand, had
the commits and the publishes but no read of all rows.

## Promises and their tests

Every test and checker rule that `docs/guarantees.md` names exists, and `test_checker.py` triggers each rule. The
README's example runs in `test_readme.py`, its refusals in `test_unsupported_features.py`, and its small publish record
in `test_a_load_adds_only_small_records_to_the_log`.

| Gap | Outcome |
| --- | --- |
| No test released the log that a corrupt replica retains by starting its peer with an empty directory | Added; the product behaved as documented |
| The page named no test for evictions, the limits of repair, or the refusal of loads before transactions | The tests existed, and are now named |
| No test asserts the commit p99 under bulk work | Stated as a limit; the benchmark measures it |
