# Fault campaigns before the release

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
