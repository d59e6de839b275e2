# The history checker

## Problem

The promises are about what clients see, so the check has to work from a record of requests and replies on real
processes. Three things make that hard here. Outcomes may be unknown. Loads write without reading, and `keep-newer` may
or may not take effect on each key. And there are three clocks: real time, the primary's snapshots, and the LSNs of scans.

The checker was written from the interface and the documents, by a model that had not written the product.

## Options

| Option | Verdict |
| --- | --- |
| Invariants such as a constant sum of balances | Reasoned only. They miss a stale but consistent read and a lost whole transaction. |
| A search for a linearization | Reasoned only. It is exponential in unknown outcomes, and snapshot isolation is not linearizable per transaction. |
| Rows that hold the list of their writers | Reasoned only. A load replaces the list, and rows grow without a bound. |
| Replaying the log as the reference | Reasoned only. It would trust the component under test, and its format. |
| One graph of commits, publishes and snapshots, from an inferred version order | Chosen. Near-linear in the history. |

## Design

- A row holds the id of its writer, and its other columns are a hash of (key, writer). A write returns the writer that it
  replaced.
- A transaction that writes also inserts its id into a table. That table and `sidedb loads list` decide unknown outcomes
  at the end. A wrong decision would show as a dirty or a stale read.
- A write statement returns while the row is locked, and before COMMIT is sent. So the clients' timestamps order the
  transactions on a row. LSNs order loads, and the replaced writers merge the two sequences.
- Point reads, range reads and index lookups are all predicate reads of an id range. An omitted row must have had a
  version that does not match, so one rule covers deletes, phantoms and missing index entries.
- Edges come from reads, overwrites, `keep-newer`, LSNs and real time. Any cycle is a violation.
- Partitions use one network namespace per node and a wrong neighbour entry, which drops frames silently in one
  direction. Full disks are a tmpfs that is shrunk to its contents. Both need root, so they are the option `--namespaces`.

### SERIALIZABLE, savepoints, constraints and load modes

- The reads of a `SERIALIZABLE` transaction that has written are checked twice: at its snapshot, and at its commit.
- Writes under a savepoint that is rolled back are checked as reads, and are no part of a row's version order.
- The graph needs each load's version to name itself, and neither a deletion nor an `update` of a missing row does. One
  could enumerate the orders of each row, but constraints relate rows, and `replace-table` touches all of them. So two
  small tables have a checker of their own. A counter that is locked just before COMMIT orders the transactions, LSNs
  order the loads, and a search merges the two sequences over whole states. A refused load needs a reason in some state
  that may have been current during its attempts; a transaction's violations are not judged. Each read of these tables
  is matched by itself, so two reads that overlap the same write may see it in the wrong order.

### Large commits and queues

- The checker's `log_file_bytes` makes a part 2 KiB, which its transactions of at most five rows did not reach. Two
  clients now write 15 to 60 rows or delete 80, which needs no new rule.
- They do so in a range of 160 ids, whose first or last row two other clients read. The recorder ends the range of such a
  read at the row that it returned, which makes it an ordinary predicate read. A planted bug, an insert that leaves its
  key in a remembered empty range, is reported 6 s into seed 1.
- Removing the limit that keeps the parts of an unread commit in the log was found by none of 13 runs. A commit of a few
  milliseconds rarely spans a truncation. Only `tests/cluster/test_large_commits.py` covers that limit.

## Campaign

Commit 33b6cc1, seeds 201-230, `--duration 80 --namespaces`, six clusters at a time on a 32-core machine whose load
average was about 100 from other work: **1,969 faults, no violation**.

| Fault | Count | Fault | Count |
| --- | --- | --- | --- |
| Kill (one node or all) | 705 | Full disk | 114 |
| Pause | 604 | Flipped byte | 100 |
| Empty directory | 164 | Two-way partition | 103 |
| Old directory | 105 | One-way partition | 74 |

The runs had 415,037 completed transactions on the primary, 711 unknown outcomes, 16,874 scans, 3,847 published loads,
1,113 repeats of a published label and 542 killed drivers. The clients are Python threads, at a few hundred transactions
per second and cluster, so a race that needs the full booking rate is unlikely to show. Earlier runs, with about 2,600
faults, found the following.

A second campaign followed the speed work (asynchronous reads, hedging, the bulk gate, shared scans, the allocator): 33
runs with new seeds and `--faults 60`, 21 of them with `--namespaces`, on three builds from 9582c62 to just after
f23380b. It had **2,418 faults, no violation and no stall**, with 520,413 completed transactions on the primary, 27,116
scans and 6,232 published loads.

## Bugs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| In 6 of the first 7 runs, `sidedb_current_lsn()` was below a position that an earlier scan or snapshot had used. | It returned the primary's commit watermark. Snapshots include buffered commits, and log nodes can learn of a commit before a cut-off primary does. | It returns the buffered position, once that is durable. |
| A page server exited at every start. | A flipped byte in its `identity` file was fatal. | It rewrites the file. |
| While all log disks were full, a scan lacked a commit that an older REPEATABLE READ snapshot turned out to have. | The snapshot included a buffered commit, and only the read of that commit's rows waited for it. | The first reply waits until the snapshot is durable. That costs REPEATABLE READ at most one commit latency (not measured). |

None lost data or showed a value that was not durable. The first and the third are arguably outside the promises; making
the product stricter took one line each, so the checker was not weakened.

## Planted bugs

`tests/faults/planted_bugs/run.sh` tries seeds from 1 until the rule that the patch names is violated.

| Bug | First seed | Reported as |
| --- | --- | --- |
| Acknowledgment after one copy | 2 (with seed 1 the cluster did not recover) | lost commit, lost update, stale read |
| Stale page | 1 | stale read |
| Publish applied twice | 1 | repeated publish, and 2,216 stale reads |
| Publish with one copy | 1 | no recovery: neither replica of a shard was complete |
| Cache not invalidated | 1 | 5,103 stale reads |

## Fault latency

Four clients ran about 500 single-row updates per second on a 64 KiB primary cache, on the same loaded machine, three
times per fault. After SIGKILL of the primary, commits resumed in 1.02-1.04 s. SIGKILL or SIGSTOP of a log node or a page
server failed no transaction; the slowest took 14-50 ms, against 29-35 ms without a fault.

## Second review

A second review checked the two changes that were made to the checker after a failed run.

**Omissions because of `keep-newer`: the test was wrong, but its replacement was weaker.** The false alarm is real: the
old checker rejects a valid hand-made history. But the replacement called a load undecided even if it had certainly
skipped the row, which is the case in which index maintenance is most likely to be wrong. It accepted four hand-made
histories that the old checker rejects. Now the version must fit between two known ones: the policy allows it, no
transaction replaced the earlier one, and no later read returned that. The omission keeps its ordering edges.

To compare the three, each of the 83,636 rows that index lookups returned in three real histories was omitted in turn:

| Checker | Undecided versions | Omissions that the rule for one row accepts |
| --- | --- | --- |
| Original | 0 | 3,495 |
| First replacement | 15,553 | 6,902 |
| Now | 98 | 3,496 |

**The shuffled list of rounds: as strict.** It changes no rule and no fault. The share of outage rounds fell from 40% to
29%, and that of data loss rose from 28% to 36%. A run now ends only after a whole list.

The review also found that any error of a `COMMIT` but two counted as an unknown outcome. The promise allows that only
for a connection error and `08007`, so any other error now requires that the transaction left nothing.

The planted acknowledgment after one copy was no longer reported as a lost commit with seeds 1 to 4, for two reasons. In
3 of 5 rounds that lose the longest log, no client committed during the pause; the round now waits for commits first,
and the next 3 had 57 to 74. And the patch also advanced the commit LSN of log nodes, so page servers were ahead of the
shortened log and no primary started. It now changes only the acknowledgment. Seed 1 then finds each of the five planted
bugs by its own rule; the simulation finds this one with seed 12.

Those changes had a second review in turn, by somebody who had not written them:

| Change | Verdict |
| --- | --- |
| The `keep-newer` rule | As strict, but barely tested: removing each of its 8 conditions in turn failed a test for only 2. A new test raises that to 6. The other two, which need two overlapping `keep-newer` loads, were checked by reading |
| Unknown outcomes of `COMMIT` | Stricter. Every other error marks the transaction as aborted, and the checker reports an aborted transaction in the final state. By reading |
| Waiting for commits before the longest log is lost | As strict. The round already waited for recovery, and the wait fails after 120 s. Pauses below 0.2 s are gone, which leave fewer records on one node. By reading |
| The planted acknowledgment | As strict. It must violate the same rule, and the bug is now harder to see, because only clients can. The patch applies; it was not run again |

**`pg_sleep` in the gateway's failover test: the test was wrong, and its replacement is as strict.** SIGSTOP is
asynchronous: a `SELECT 1` sent right after it was answered in 123 of 300 attempts. With a gateway that never closes the
connection to a replaced primary, the new test does not pass: it was still blocked after 30 s.

## What failed

- The checker had one false alarm. It left out a `keep-newer` version that may have been skipped and that nobody returned.
  That is sound for returned rows, but an index lookup can omit a row because of that version. Such omissions are now
  accepted, and the precedence between loads is decided exactly, which leaves fewer versions undecided.
- psycopg's `PGconn.connect()` holds the interpreter lock, so a connection to a paused primary stopped all clients and the
  injector for seconds. A run had as few as 11 faults, and now has about 65.
- Random partitions gave no lost commit in four runs with the first planted bug. A round that pauses two log nodes, and
  then destroys the third, does.
- Accepting any violation as the detection of a planted bug was wrong: the first version of "publish with one copy" only
  made the initial load hang. Each patch now names its rule.
- Rounds drawn independently let a short run miss partitions altogether. Now each run shuffles a list of every kind.
- One of the first eight runs, on the first build and with the interpreter lock problem, had not finished after five
  minutes. Its logs were deleted before that was noticed, so the cause is unknown. No later run has stalled.
