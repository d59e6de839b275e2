# Independent checks of the promises

The authors of these checks wrote none of the code that they checked. All ran on one heavily loaded 32-core machine.

## Repairs of tests that could fail by chance

A second model reader read each of these changes since 43b5bc65. The verdicts come from reading; no defect was injected to confirm them.

| Commit | Test | Verdict |
| --- | --- | --- |
| f8dddd24 | The night's timeline | Stricter: it provokes slow transactions and requires two causes. It skips if the refresh ends before the pause |
| 3caca318 | The README's examples | Weaker: `cluster up` gets `--base-port`. Only a test that needs root still covers the automatic ports |
| 3caca318 | Prometheus | As strict |
| 4a3dd182 | `pause_process` | As strict; `pause_node` now waits for every thread |
| 05488a4e | An LSN between the last commits | Stricter: the order is certain. It reads the metric `end_lsn`, which has the source of `sidedb_current_lsn()` |
| 9b1f7227 | Endless distributed queries | As strict |
| 05b106bb | Calls with quadratic cost | As strict |
| 05b106bb | The timeout of planning 300 joins | Weaker: a late interrupt used to fail at 256 MiB, and now has 4 GiB. Ignoring the timeout still fails: planning then ended with `54001` at 2.6 GiB |
| 05b106bb | The row executor beside other sessions | Weaker: one good attempt suffices, so it misses a worker that blocks or loses a cancel only sometimes |
| 8412475c | A lost output | As strict |
| f8e21f48 | Unconfirmed replies | As strict |
| c29a3736 | Checkpoints before an accepted loss | As strict |
| c29a3736 | History without a log majority | Was weaker, with only a history of 12 s. As strict again since 75264fc5, which restored the default of 5 s as a second case; that case skips if a busy machine has used up its margin |
| 6e03d33b | An interrupted request | As strict; it no longer meets a request that has not started |
| db466daf | Spilled outputs | Slightly weaker: each worker must spill in some run of the query, not all in the first. Every answer is checked |

The same reader ran ten sequences of drains, removals and replacements of standbys and former primaries on real processes, with switchovers, kills and restarts.
The [check for a last candidate](bug-drain-leaves-no-candidate.md) refused none of them. The race that it guards against was not provoked.

## Large statements, routines, reverts, exports and restores under faults

A model tester added the ledger to the history checker ([design](ledger-checker.md)), and later wrote the fixes of findings 1 and 3, which have had no second review. **The last commit checked is b0a803fd.**

| | Bug | State |
| --- | --- | --- |
| 1 | `CREATE INDEX` beside a join of its table ended the primary | [Fixed](bug-index-created-during-planning.md) |
| 2 | `keep-newer` skipped a row that a large write had left out | [Refused](bug-keep-newer-skips-excluded-row.md) since c8ba5972; rechecked with six ways of leaving a row out |
| 3 | A restarted primary ignored `settings set`, so a load could not be reverted | [Fixed](bug-primary-starts-without-stored-settings.md) |

### Ledger histories

`SIDEDB_TEST_SETTINGS=disable_isolation=1 PYTHONPATH=tests python -m faults DIRECTORY --seed SEED --duration 90 --ledger`; durations were 30 to 200 s, and seeds 104, 108 and 112 had only `statements reverts`. The setting keeps the busy machine from starving bulk work.
Operations and large statements include those that failed. The kinds of clients grew during the runs: `holds` exists from seed 18 on, and `MERGE`, parameters and the simple protocol from seed 23.

| Commit | Seeds and modes | Faults | Operations | Large statements | Result |
| --- | --- | --- | --- | --- | --- |
| 1cbd6cfc | 3, 4, 5, 8, 15 | 282 | 33,797 | 2,695 | No violation |
| 1cbd6cfc | 6 `--maintenance`, 7 `--outdated-file`, 17 `--namespaces` | 153 | 16,192 | 1,217 | No violation |
| 1cbd6cfc | 10 `--outdated-file`, 13 `--namespaces`, 14 `--upgrade`; only `reverts exports backups` | 351 | 15,870 | 0 | No violation |
| 1cbd6cfc | 9 `--namespaces` | 14 | 2,265 | 203 | **Failed**, finding 1 |
| 1cbd6cfc | 11 | 70 | 6,976 | 572 | **Failed**, finding 2 |
| 1cbd6cfc with fix 1 | 19 | 43 | 4,512 | 383 | **Failed**, finding 3 |
| f138d9d4 | 20, 21 `--maintenance` | 141 | 18,780 | 1,327 | No violation |
| f138d9d4 | 22 `--namespaces`, without the setting | 41 | 23,945 | 682 | Unchecked: bulk work starved, and the injector's wait for large writes failed. It now goes on |
| f138d9d4 with fix 3 | 23, only `statements copies` | 73 | 8,026 | 670 | No violation |
| 8c3df523 | 102 `--outdated-file` | 34 | 4,620 | 340 | **Failed**, finding 2 |
| 8c3df523 | 24 `--namespaces` | 75 | 14,746 | 837 | A false alarm; no violation with the corrected model |
| 8c3df523 | 101, 203 `--upgrade`, 103 `--namespaces`, 104, 105, 106 `--outdated-file`, 207 `--upgrade`, 107 `--namespaces` | 351 | 38,225 | 2,615 | No violation |
| 8c3df523 | Without `--ledger`: 201 `--namespaces`, 202 `--outdated-file`, 204, 205 `--namespaces`, 206 `--outdated-file`, 208 | 339 | 112,760 | 0 | No violation |
| c8ba5972 | 108, 109, 110 `--outdated-file`, 211 `--upgrade`, 111 `--namespaces`, 112, 113 | 418 | 41,544 | 2,968 | No violation |
| c8ba5972 | Without `--ledger`: 209 `--namespaces`, 210 `--outdated-file`, 212, 213 `--namespaces` | 308 | 93,559 | 0 | No violation |
| b0a803fd | 301, 302 `--outdated-file`, 304 `--namespaces`, 305 `--maintenance`, 306 | 171 | 20,680 | 1,572 | No violation |
| b0a803fd | Without `--ledger`: 303 `--namespaces`, 307 | 70 | 26,476 | 0 | No violation |

On release 405b6710, seed 3 found a large `UPDATE` whose row count no order explains, and seed 18 a query that saw part of a later commit after its function's write. Seed 16 ended with
the refused revert of finding 3, and seed 12 passed. The known bugs of that release in exports, backups and reverts need types, DDL or concurrent commands that the ledger lacks, so only
the falsified histories of `test_checker.py` show that those checks can fail.

### Probes

Neither is in the repository.

- **Interleavings**, on 1cbd6cfc: 526 random schemas with unique, partial and expression indexes, foreign keys, checks and generated columns. 2,011 large writes committed after short transactions
  on their rows, and each result was compared with PostgreSQL 17. None was wrong. Three large inserts got `23505` for a key that another session had inserted and deleted again.
- **Schema changes**, on f138d9d4 with and without fix 3: 5 minutes of DDL beside transfers, large updates and readers, partly with exports and 14 restores. No wrong sum or row. One export exited with 1 and
  "table with id N does not exist", although a retry would succeed, and two large updates got `55P03` beside an index build.

### Not covered

- Large statements at the default row budget or on tables with foreign keys, under faults.
- `restore --time`, a restore in place, Parquet exports and S3. `replace-table` loads and reverts of several loads.
- Latency, memory, lost unsynced writes and stopped clocks.

## Release 0.4.0

**The last commit checked is dcb69be7.** Fault histories found no violation. Combining two features found three bugs that stored wrong data, and all three are fixed.
Their finder wrote the fixes, which have had no second review.

| Promise | Check | Result |
| --- | --- | --- |
| An acknowledged commit survives a minority of log nodes and one page server | Fault histories | No violation |
| A load is atomic, applies at most once, and leaves nothing after a crash | Fault histories; probes of staged loads | No violation |
| A scan sees exactly its position | Fault histories; probes of previews and of scans before a load | No violation |
| A page server returns no stale row, and neither does the primary's cache | Fault histories; cache model | No violation |
| Commit p99 stays within twice its idle value | None | Not checked |
| Isolation levels and sequences hold across failovers | Fault histories; probes of exported snapshots | No violation |
| No load, revert or large write violates a constraint, or leaves a derived value stale | Fault histories; comparisons; probes | **Was broken**, findings 1 to 3 |
| A role reads only what it was granted | One probe of previews and of scans before a load | No violation |
| Bulk work and repair continue after a process is killed or paused | Scheduler probe | No hang |

### Fault histories

`PYTHONPATH=tests python -m faults DIRECTORY --seed SEED`. Transactions and load attempts include those that failed.

| Commit | Seed and mode | Faults | Transactions | Load attempts | Result |
| --- | --- | --- | --- | --- | --- |
| 68a696e2 | 36001 | 59 | 14,904 | 415 | No violation |
| 68a696e2 | 36002, `--namespaces` | 96 | 18,602 | 678 | No violation |
| 68a696e2 | 36003, `--maintenance` | 36 | 7,671 | 202 | No violation |
| 68a696e2 | 36004, `--upgrade` | 15 | 1,137 | 36 | **Failed**, finding 5 |
| 68a696e2 | The same, with the corrected injector | 60 | 6,596 | 173 | No violation |
| 3112ca87 | 36101 | 101 | 28,431 | 583 | No violation |
| 3112ca87 | 36102, `--namespaces` | 160 | 37,402 | 1,032 | No violation |
| 3112ca87 | 36103, `--maintenance` | 74 | 14,574 | 373 | No violation |
| 3112ca87 | 36104, `--upgrade` | 68 | 7,801 | 134 | No violation |
| dcb69be7 | 36105 | 63 | 13,271 | 391 | No violation |

The last five runs followed the fixes below. The code of their two commits differs only in the metric `replica_count`.

### Findings

| | Bug | State |
| --- | --- | --- |
| 1 | A large `UPDATE` after DDL left generated columns and their indexes stale, and so passed their constraints | [Fixed](bug-rewrite-keeps-generated-values.md) in 58181eed |
| 2 | A revert restored rows that violated a newer CHECK or domain constraint | [Fixed](bug-revert-skips-checks.md) in c79f89bb |
| 3 | An `update` load with another spelling of a `citext` or `numeric` key left what was computed from the key stale | [Fixed](bug-update-changes-key-spelling.md) in 68a696e2 |
| 4 | `INSERT ... SELECT` of a series of 6 million rows fails with `54000`, although 1 million work | Open: `test_insert_of_a_series_slightly_beyond_the_budget` |
| 5 | The injector restarted a killed log node before its process had exited, and the new process rightly refused the directory | The injector now waits for the exit |

An indexed query under `sidedb.snapshot_lsn` at the position of a load's hold fails with `72000`, because the hold keeps no index. Under `sidedb.snapshot_before_load` it works.

### Probes

They ran on builds from ae1c3f1c to 3112ca87, the first few on development builds just before it. Only the findings became tests.

- **Cache model.** Six clients read and updated rows and ranges, with some or all columns, beside 42 plain or staged `update` loads, 15 schema changes and 28 kills. No wrong
  row in 83,330 operations. The metric `preloaded_rows` showed that preloading ran.
- **Comparisons with PostgreSQL 17.** 91 scripts covered large writes after DDL, column selection, domains and `citext`; each ended at its first refusal. 1,902 random scans, distributed or
  not, covered nested subqueries, `LIKE`, remainders, lookup joins and `citext`. Only finding 1 was a wrong result.
- **Reverts** after 28 schema changes, and **staged loads** with constraints, sequences, DDL, other loads, a dead page server and a restore.
- **Rewrites** beside 11 loads and transactions on the same or a related table, in a pipeline, at a failover and in a restore.
- **Scheduler.** 220 scans and 31 loads ran beside 17 kills and pauses under limits of 0.5 to 3.7 cores. None took more than 5.4 s; scans failed only with a closed connection.

### Changed tests

The edits of existing tests since 405b6710 were read, apart from those that mainly add cases. The simulator's `history.cc` and `load_client.cc` have become stricter. The scheduler's
tests follow its new constants, and these are looser than before:

- `PausesACoroutineInProportionToItsRunningTime` has no upper bound any more. Its lower bound, and that of the test for threads, fell from 30 to 23 ms, for the bucket's burst.
- `StaysNearTheDemand` allows 4% around three limits, of which two were exact and one within 1%.

### Not covered

- Latency, memory, lost unsynced writes, stopped clocks, simulations with new seeds, sanitizers and the cases of earlier bugs.
- `accept-data-loss` with real loss, and the truncation lag: they were only read. On a healthy cluster the command changed nothing, also with `--force`.
- Staged loads and reverts in the fault histories, which have neither. Their holds were not tested on a full disk, except as the histories reached one.
- The gateway, exports, S3 inputs, upgrades from real earlier releases, and thousands of tables.

## Earlier checks

These shared no checking code with `tests/faults`, and ended at e4588582. States and gaps are given as they were then.

### Promises

| Promise | Check | Result |
| --- | --- | --- |
| An acknowledged commit survives a minority of log nodes and one page server | Fault histories | No violation |
| A load is atomic, applies at most once, and leaves nothing after a crash; `keep-newer` keeps later commits | Fault histories, bug cases | No violation |
| A scan sees exactly its position; a page server returns no stale row | Fault histories | No violation |
| Isolation levels, constraints, sequences and grants hold across failovers | Fault histories | No violation |
| Commit p99 stays within twice its idle value | None | Not checked |
| The gateway repeats no statement and commits no partial transaction; `40001` means rolled back | Gateway histories | No violation |
| A gateway session keeps its role and settings | Gateway histories | **Broken**, finding 5 |
| A large write is atomic, loses no concurrent update, and leaves nothing after a cancel, rollback or failure | Gateway histories | No violation |
| Offloaded statements and materialized views have PostgreSQL's results and privileges | Comparison | **Broken**, findings 1 to 4 |
| A switchover that fails changes nothing | Seen by chance | **Broken** once, finding 6 |

### Runs

**Fault histories** replay transactions, loads of all modes and scans against a model. The faults are kills, pauses, partitions, full disks, and emptied,
restored or damaged directories.

**Gateway histories** have 8 short writers: blocks, savepoints, read-modify-write at two isolation levels, prepared statements and pipelines. Beside them run large
`UPDATE` of the same rows, `INSERT ... SELECT`, `CREATE TABLE AS` and `REFRESH`, some canceled or rolled back. The table has 1,220 rows, and the row budget is 500.
Each write but a refresh has an id, which must be stored once if it was acknowledged and never if it failed. Readers on both endpoints check atomicity. The faults are
kills, pauses of the primary and switchovers.

| Commit | Run | Operations | Faults | Wrong data |
| --- | --- | --- | --- | --- |
| 2aa65149 | Fault histories, seeds 2, 3 and 4, 120 s each | 150,575 | 140 | None |
| e4588582 | Fault history with membership changes, seed 6, 60 s | 11,980 | 24, with one added node | None |
| 2aa65149 | Gateway history | No result | | |
| 22e884f6 | Gateway histories, seeds 1 and 2, 30 s each | 19,127 | 23 | None |
| e4588582 | Gateway history, seed 1, 25 s | 8,055 | 11 | None |

The first gateway history hung before any node was killed. The likely cause is the recorder, whose blocking `get_result` call stopped its other Python threads. With
polling, and on later commits, the hang did not recur.

**The comparison** ran 20 scripts on PostgreSQL 17 and on those three commits, four at a time. They combine large statements with savepoints, uncommitted DDL, roles,
constraints, casts, cursors and snapshots. Running them concurrently exposed finding 1.

**Cases of earlier bugs** on 2aa65149: 109 of 112 pass. Two did not run, because they need an earlier release's executable: an old executable on an upgraded log, and a
released cluster file. The case of a large catalog at a failover could not bind its own proxy's port, and ended with an error again on e4588582. The four cases of
retries and wrong results pass on both commits.

### Findings

| | Bug | State |
| --- | --- | --- |
| 1 | The next new object replaced a committed large `CREATE TABLE AS` table, or changed its privileges | [Fixed](bug-loaded-table-id-reused.md) in 22e884f6; rechecked |
| 2 | An offloaded `UPDATE` or `DELETE` read a `WITH` query of the target's name as the target, and wrote wrong rows | Refused with `54000` since 7028e309; rechecked |
| 3 | `currval` and `lastval` after a large `INSERT` returned the value of an earlier one | Fixed in d9ae3d84; not rechecked |
| 4 | An offloaded query after DDL in its transaction failed with a false `40001` | Fixed in 7028e309; rechecked once |
| 5 | The administrator's gateway session is closed at a change of the primary after `SET ROLE` or `SET SESSION AUTHORIZATION`: `22023`, the role "does not exist" | Open: `test_a_session_of_the_administrator_keeps_its_role` |
| 6 | A switchover 0.7 s after the standby's start restarted the primary, which won the election again; exit code 75 | Open, seen once, no test |

### Never tested

- **Short transactions on resumed sessions.** The short writers used `SET ROLE`, so finding 5 closed them, and only the large writers and a reader were resumed.
  Repeat the gateway histories first once it is fixed.
- A large `DELETE` under faults: a mistake in the recorder never chose one. It was only compared with PostgreSQL.
- Everything after e4588582, above all large writes on tables with generated columns or partial and expression indexes.
- `READ COMMITTED` restarts, write flow control and seals across replica changes, except as the histories happened to reach them.
- Large statements at the default row budget, in pipelines or beside scans at earlier positions; ambiguous `--since` timestamps; rolling upgrades.
- Latency, memory, lost unsynced writes, stopped clocks, simulations with new seeds and sanitizers.

### Check of 945b5009

No violation in 78,002 operations under 54 faults (seed 2718, no gateway histories). These findings are open and have no tests:

- The README's two wrong results of `--max-errors`.
- Two CRLF files are refused: text whose first record has an escaped LF, and CSV whose skipped title ends with LF.
- `SplitsOfAnySizeCoverEachRecordOnce` no longer covers LF, and `test_row_rechecks.py` lost its case of an `UPDATE` beside an unrelated load.
- With `log_membership.patch`, `accept-data-loss` during a change can reuse a configuration number (from reading). Its model check from 3 to 5 voters ran out of memory.

## Check of e551faa9

A model tester that wrote none of the checked code, apart from the [one fix](bug-recovered-without-held-catalogs.md), repeated the check after the last
fixes. It ran four clusters at a time on a shared 32-core machine with a load average of about 160. **There was no violation in 18 histories with 776 faults
and 39 further rounds of faults, and no run failed otherwise.** No run was repeated or left out.

### The history checker

Each seed selects the small settings of `choose_settings()`. The `--cluster` run had those of the cluster tests, and 27 kills of random nodes.

| Mode | Seeds | Faults | Committed transactions and scans | Published loads | Committed ledger writes |
| --- | --- | --- | --- | --- | --- |
| Default | 9301, 9314 | 129 | 30,537 | 333 | |
| `--namespaces` | 9302, 9312 | 154 | 39,661 | 381 | |
| `--maintenance` | 9303 | 40 | 9,994 | 95 | |
| `--upgrade` | 9304 | 73 | 8,221 | 85 | |
| `--outdated-file` | 9305 | 35 | 8,432 | 78 | |
| `--cluster` | 9311 | 27 | 17,306 | 221 | |
| `--ledger` | 9306, 9313 | 68 | 1,462 | | 9,639 |
| `--ledger --namespaces` | 9307, 9315 | 111 | 2,672 | | 14,415 |
| `--ledger --maintenance` | 9308 | 37 | 706 | | 5,091 |
| `--ledger --upgrade` | 9309 | 65 | 504 | | 3,316 |
| `--ledger --outdated-file` | 9310 | 37 | 466 | | 4,243 |

The faults are kills, pauses, slow nodes, one-way and two-way partitions, full disks, empty and old directories, flipped bytes and damaged last writes. The
counts include the steps of maintenance and upgrades.

### The tester's own checks

In three histories, seven writers commit transactions in parts, DDL, temporary tables and updates of a hot row. Readers on both endpoints compare current, old
and held snapshots with an exact model. Seeds select 2-4 page servers, 3 or 5 log nodes, and the sizes of caches, memory and log files. The rounds of faults
include random matrices of one-way partitions, page servers without the log, each node of a role losing its disk in turn, and `accept-data-loss`
with intact disks. As a control, on an earlier commit, this checker reported the commits that a rollback of all disks had lost.

| Check | Size | Result |
| --- | --- | --- |
| Those histories, seeds 61, 62 and 69 | 39 rounds, about 13,500 commits | No violation. In one, a full disk released the hold, as documented |
| Filters and ranges at current and held positions, after loads, large writes, long version chains and skipped positions | 34 steps, 664 queries | Equal to the model |
| Transactions of 100 MB with DDL, while log nodes or the primary are killed or emptied | 6 | Atomic; none that was acknowledged is lost |
| The manual's rolling upgrade, back and forth, under load | 42 restarts, 22,978 commits | None lost |
| Both replicas paused for 24 s beside heavy writers, with a failover | 1 | No stale read or lost commit. Commits resumed about 8 s after the replicas; the likely cause is their backlog, which was not measured |
| A primary that reaches only the log, beside one good and one bad standby | 4 partitions | The good one serves after 3.3-4.0 s |
| `settings set` or `reset`, then a failover or a restart | 13 | The new primary has the value |
| 60 sessions with temporary objects beside failovers and page server restarts | 10,898 operations | No wrong result; no object is left |
| Corrupt footers of different large files on both replicas, then a restart | 1 | Repaired |
| A hold while both page servers lose their disks in turn, or are replaced | 1 each | Readable. Both lost it on earlier commits |

### Not checked

Lost unsynced writes, clock faults, latency, the simulator with new seeds, and read forwarding, which needs about 30 page servers.
