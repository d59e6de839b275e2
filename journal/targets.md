# Targets and measured state

Each section has the targets of one area of work, what was last measured and on which commit, and the next steps.

## Bugs; the build

**Open bugs remain.** The README and `docs/known-issues.md` list them, and say which have no test. The reproductions below ran once on e551faa9, on a busy machine. Three small fixes followed it:
[a skipped `BEGIN`](bug-committed-pipeline-reported-as-rolled-back.md), [restored sequences](bug-table-restore-misses-later-sequence.md) and [holds after `--force`](bug-hold-gives-deleted-row-after-forced-rewind.md).

| Target | State |
| --- | --- |
| The worst known bugs: lost commits, privileges, wrong rows in routines, backups and restores | 74 of 75 reproductions pass. One could not run: it needs the executable of a3b7a83 |
| The other wrong answers | 37 of 37 pass. Damage after an upload's last read is still published |
| Crashes and limits | **42 of 43 pass.** The last, a log that waits beside a dead node, has [no safe fix](bug-log-waits-beside-dead-node.md) that was found. Three are fixed by refusals: rows over 128 MiB, groupings of wide strings on small workers, and notifications beyond the budget |
| The 140 reproductions of earlier bugs | 138 pass, two of them with `--since` added. Two need the executable of release 0.1.0 |
| [Runs at the limits](runs-at-the-limits.md), at one size and ten times it | Done, in single runs, some at only one size. 5,000 large reads now [queue](bug-burst-of-large-reads.md), in 482 MiB. **Missed:** those in functions, after a row lock or without a table still reach 1.1 GiB, and frequent DDL beside snapshots and holds is slow. Apply and test `ddl_backlog.patch` |
| Testers find nothing new | **Missed.** The last model testers, on e551faa9, still found two wrong answers and a regression, which the three fixes above answer. **Those have had no second check.** Nor were the races behind [the last drain](bug-drain-leaves-no-candidate.md) provoked on real processes. Second checks of the fixes since 43b5bc65 found seven regressions or incomplete fixes, one of them a gain of privileges; all are fixed |
| What the fixes cost | [Nothing measurable](latency-target.md#what-the-bug-fixes-since-1cbd6cfc-cost) from 1cbd6cfc to 43b5bc65. Later ones cost a booking at most 2% of CPU time, on a noisy machine |
| Changed tests | Models read those since 1cbd6cfc, except the later ones of `test_backup_faults.py` and `test_online_settings.py`. **Narrower** than before: `test_large_rows.py` (120 instead of 180 MiB), the waiting `COPY` (120 instead of 2 s), the memory of messages (any `OperationalError`), the network bound of `StaysNearTheDemand`, and the governor's model, which mostly runs with a target of 125. The ledger's client waits only 15 s for large writes. Four repairs of intermittent tests are [weaker too](promise-checks.md) |
| [Recorded histories](promise-checks.md#check-of-e551faa9), with [large statements, routines, reverts, exports and restores](ledger-checker.md) | No violation in 18 histories with 776 faults on e551faa9. 52 earlier ones had shown three bugs, which are fixed. CI has only falsified ledger histories |
| PostgreSQL's regression SQL | No crash in 240 files on 1cbd6cfc. Its 477 differences held [three bugs](bug-routine-definitions-lack-checks.md); a rule or an exclusion covers each of the others. A run on 8132a3ca left one, which is now excluded too |
| Data and archives of all four releases open | Tested in CI. The upgrade from 405b6710 is a full stop. By the changelog and with a running backup, it passed on e551faa9 with files and with S3, and so did restores from before and after it |
| The README in a fresh clone; the package without root; client frameworks | The first two passed on 816b76c3. 70 of 76 steps of the frameworks passed on 05b106bb; six are refusals of missing features |
| Locked dependencies; DuckDB from source | Done, except for Debian's test clients |
| CI passes every time | **Missed.** It refused 43b5bc65 for [one assertion](bug-timeline-test-expects-slow-transactions.md). An audit then repaired a dozen further tests. A run on cdfeb6f6 lost its sanitizer tests when the machine ran out of memory, and one on e551faa9 failed for [a new test](bug-stalled-coordinator-test-fails-for-another-reason.md). A stall of over a second still changes the primary and fails unrelated tests |
| CI in 15 minutes with warm caches | **Missed:** 17.5 minutes for 6d92323e, and 26 without caches. See [build time](build-time.md) |
| Narrower `schema.h` and `settings.h` | **Not done.** `runtime/network.h` needs only `Address`, but brings `settings.h` into about 300 files; start there |
| `make demo`; the planted bugs | The demo finished on 816b76c3. Each of the nine bugs [is found](fault-campaigns.md#planted-bugs), one only by the history checker |
| Simulations with new seeds | No failure on e551faa9, with 80 seeds of the cluster and 80 of the log. On 43b5bc65, 100 seeds of the cluster passed, and 720 of the log showed [two](bug-damaged-entry-stalls-readers-before-it.md) [bugs](bug-drain-leaves-no-candidate.md). Seed 4100290 of `WinnerPrefersALaterTermToALongerLog` had one election more than the test's setup expects, which is not traced |
| The whole suite under sanitizers | **In part,** and not on the final code. With ASan and UBSan, on 43b5bc65 and cdfeb6f6: the C++ tests apart from most cluster simulations, and about 3,400 of 4,200 cluster tests, without most fault tests. They showed [one use after free](bug-check-reads-freed-routine.md). `test_a_hot_shard_is_split` failed there for an unknown reason, a deeply nested query reached the stack limit, and a failover and a timeout on the overloaded machine failed some others. ThreadSanitizer has only CI's selection |

Next, in order: let a tester check the last three fixes. Fix [the repair after a rewind](bug-repair-waits-for-rewound-held-table.md). Run the fault tests under sanitizers, and put all of `tests/sql` into CI's sanitizer run.
Never tested: real AWS, systemd itself, clock faults with the current code, and named prepared statements through PgBouncer's transaction mode.
CI starts its longest test files last, because pytest-xdist orders files by their number of tests; that leaves a tail of about five minutes.

Seven features are [patches](../bench/experiments/README.md), and not in the product: domains and `citext`, exported snapshots, portal catalogs, large writes after DDL, reading S3 on loaders, staged loads,
and reverts by default. The figures below that name commits between 405b6710 and af1cf4d2 were measured with them.

## The night

**The test scale misses the slowest query, and one machine the refresh. Interactive clients break the promise near the primary's capacity and on contended hosts, and on a slow network they block the publish.**
The fixes from 1cbd6cfc to 43b5bc65 [cost nothing measurable](latency-target.md#what-the-bug-fixes-since-1cbd6cfc-cost).

| | 405b6710 | Required | Goal | Measured |
| --- | --- | --- | --- | --- |
| [Test scale](night-time-table.md#the-same-night-with-d0d147cb), one night of d0d147cb: ratio | 1.31 | 1.5 | 1.25 | **None:** both idle periods were disturbed. 857a0562 had 1.37 |
| The refreshes, s; their limit is 16-19 | 112, 84 | 40 | 25 | 27, 39: one slow page server added 18 s |
| The map's tail, s | 15, 11 | 4 | 2 | Under 1 |
| Scans, billion rows/s | 0.91 | 0.86 | 1.4 | 1.71 |
| Slowest query, s | 58 | 50 | 25 | **66**: during the refreshes, scans get a quarter of the worker hosts |
| [One machine](latency-target.md), pipelined, 43b5bc65 and 7f81e62a: ratio | 1.27-2.70 | 2 in five of five | 1.25 | 1.56-1.89 in **four** of four |
| Refresh, million rows/s | 0.13-0.27 | 0.55 | 1.05 | **0.23-0.36**: loads get 2 of the bulk cores in the map phase, and scans 4 |
| Scans, million rows/s | 17-42 | 60 | 120 | 77-87 |
| [Interactive](interactive-night.md), 30,000/s, the same commits: ratio | 16 | 2 in three of three | 1.5 | **2.01, and 27** with 0.9 stolen cores: the SQL loops are 80% busy without bulk work. 1.63 with 12 loops |
| Refresh; scans, million rows/s | 0.08; 7 | 0.2; 20 | 0.5; 60 | **0.07-0.08**; 20-25: the latency target leaves bulk work under 3 cores |
| Interactive, 15,000/s: ratio | | 2 | | 1.50 and 1.79; **2.79** with 0.8 stolen cores |
| Interactive, 13 contended machines: ratio | | 2 | | **No publish with default settings.** With `publish_long_hold_ms`: 1.46, **4.88** and 1.81 at 2,000/s, and **15** at 5,000/s |

The test scale's final check passed. The figures of 405b6710 are from other machines. [The real size](#real-size) has not been repeated.

Next: scale a publish's hold with the transactions' unloaded duration, and repeat the interactive nights on quiet machines with a fast network. Then move uploads away from a slow page server, and trace the slowest query.
On one machine, withhold the scans' tokens while a load's threads wait for a core. Then [the moves of shards during a night](bulk-scheduling.md#next-steps), and [cheaper scans and refreshes](night-scan-reads.md).

### The cost of scans and refreshes

**The targets are not met.** These are single unpaced nights on a busy machine, with their data on tmpfs ([method and each change's gain](night-scan-reads.md#what-was-built)).

| | Target | Measured |
| --- | --- | --- |
| CPU per scanned row | 25 ns | 40 ns with the code of 367a13d4, and 45 with that of cb20b2ce under a higher load average. The divisor leaves out query 5's rows |
| Disk bytes per scanned row | 1 | 0.9 and 1.1 in those nights. 0.6 at a quarter of the size, with a prototype of eac12240, which halved the requests. Paced nights share fewer passes |
| CPU per refreshed row, with merges | 5 µs | About 6 with the code of 367a13d4; nothing was changed |
| Disk bytes per refreshed row, with merges | 600 | About 900; nothing was changed |

Five later changes of the scan kernels save about 5% of the profile's samples, and were not timed.

## Transactions

**Only the sysbench targets are met.** The figures are from a quiet 32-core machine with 486a7ae0. Bookings are single short runs on 10 million rows.

| With the primary on 8 cores | a3b7a83 | Required | Goal | Measured |
| --- | --- | --- | --- | --- |
| Idle commit p99 at 30,000/s, ms | 2.4 | 1.8 | 1.4 | Missed: 2.0-2.1 in four nights, of which two are of 7d965403 |
| Idle interactive p99 at 30,000/s, ms | 8-12 | 6 | 4 | Missed: 8.3 |
| Pipelined rate within a p99 of 5 ms | under 70,000/s | 100,000 | 150,000 | Missed: 60,000/s has 4.6 ms, and 80,000/s has 12 |
| Maximum: pipelined; interactive | 97,000; 51,000 | 120,000; 70,000 | 180,000; 100,000 | Missed: 88,200; 46,400. [Empty round trips allow 68,000](transaction-cpu.md#the-limit-of-interactive-clients) |
| sysbench over PostgreSQL: 16; 64; 256 threads | 0.44; 0.89; 1.5 | 1; 1.5; 2 | 2 at each | 1.22; 1.71; 2.73 in three runs of 2 s. On a host that withheld 2 cores, 405b6710 had 0.94; 1.34; 2.10 |
| Bookings' p99 beside unlimited inserts | They fail | Twice idle | 1.25 times | Missed: 45 ms against 2.8, at 146,000 inserted rows/s. 405b6710 had 10.2 against 4.15, at 108,000 on that host |

The column of a3b7a83 is from another host, so the lower maxima show neither a regression nor its absence. The order-entry mix had ratios of 1.15, 1.81 and 3.14.

Later changes, each timed by itself: [preloading](table-preloading.md) adds 8% to sysbench and 11% to order entry while they warm up; [reading only the used columns](range-cache.md#reads-that-are-not-cached)
takes a fortieth of the CPU for ranges of wide rows; [the gateway](busy-polling.md#the-gateway) now carries 30,000 interactive bookings/s.

Next steps:

1. Apply `cold_error_paths.patch`, which [saves 2-8%](transaction-cpu.md) but has not run under sanitizers. Link-time optimization took over 66 GB. The fixes since 405b6710 cost a booking no CPU time.
2. Multiplex the gateway's sessions over a few connections. That would spare the primary most of its system calls and wake-ups.
3. The commit's tail is the one disk that three logs share. Try fewer, larger appends to the third log node.
4. Wide rows: a miss still transfers the whole row, and an update logs it.
5. Drop a very large commit's versions in steps.
6. Apply `gateway_polling.patch`, which gave 16 clients of the gateway a third more, once it spares a busy gateway.

## Failures and maintenance

Each target is for 30,000 transactions/s on the gateway, during a refresh and scans. [The runs](failures-under-load.md) are few, on one machine and at most 10 million rows,
with 91643b09, 3df266d4 and dfd53189.

| Event | Target | State |
| --- | --- | --- |
| A page server answers 100 ms late | p99 within twice idle after 1 s | No effect on the p99 in two runs, with a process that is stopped for 100 ms at a time. A delay of the network was measured only at 5,000 reads/s |
| The primary stalls or loses shards | The standby serves within 5 s, without flapping | Stalls: met, in 2.2 s, but the backlog lasts about 5 s. Lost shards: **not measured at this load** |
| Its process dies | Commits in 0.3 s; normal p99 in 2 s | Met: 0.10 to 0.16 s, and 0.5 to 1.5 s, in five kills |
| Its machine is silent | Commits in 1.2 s | Met: 1.11 s, and normal p99 after 2 s |
| Sessions at a failover | They stay usable | Done |
| Switchover | No short transaction fails; under 100 ms; warm cache | None failed; 63 to 96 ms, with a worst p99 of 140 to 200 ms. **The cache starts empty**: [warming it](standby-cache.md) gained no latency, and was removed |
| Replacing a log node or standby; 3 to 5 log nodes | Online | [Done](log-membership.md), and read a second time, with three fixes. A log of one node cannot grow |
| Upgrade | One node at a time | Done, but tested only with a simulated next release: in the history checker, **not in the simulator** |
| Settings, replica count, certificates, secret | Online | [Done](online-settings.md). Sizes of caches and memory, thread counts and leases need a restart |
| A zone is lost | As a silent primary | Commits in 1.08 to **1.43 s**, and normal p99 after 2.5 to 3.25 s, which is the backlog; **the repair was not measured** |
| Operator's views | Sessions, locks, metrics, alerts, role defaults | Done, with a test for each alert and a runbook. The dashboard was not opened in Grafana |

Next steps, in order:

1. Shorten the pause: allocate the row cache before the election, and let the gateway leave a silent primary without waiting for a handoff.
2. Repeat the runs at real size, with the repair after a zone's loss.
3. Give the simulator mixed releases, and the gateway.
4. Make `latency_target_percent` and `cache_bytes` online settings.

## Real size

The goal is a refresh of 1.2 billion rows into 6 billion within 5 minutes, beside the bookings and analysts. One night of 5fe1c1ca with faults took 137 s for it, beside 29,997 bookings/s, and every row was right.
It **missed** the ratio (2.27) and the slowest query (215 s). [The time table](night-time-table.md#the-real-size) shows where the time goes. The fix of its [log node that did not catch up](bug-log-node-does-not-catch-up.md) has not run on many machines.

These are runs of `bench/measure_growth.py` on a busy machine. The linked entries name their commits.

| Target | State | Next |
| --- | --- | --- |
| [Footers](segment-metadata.md) within the budget; 120 GB served within 3 s | Bounded; 0.47 s with as many segments, and one read for a row | Measure it with 120 GB |
| [Index sweeps](index-sweep.md): one scan, in proportion to the change | 1.0 scans on 12 servers. **Missed:** the work follows the table | Let small `delete` loads carry their index tombstones |
| [Shuffle](shuffle-bookkeeping.md) linear; four loads resume | Met: 32 and 92 s of CPU time for 5 and 15 million rows. Four loads of 20,000 splits resumed | |
| [Shards](shard-cost.md): 1.3 times the cost at 3,300; small ones merge | 1.32 times the CPU time and writes at 5,970. **Missed:** shards never merge | Give each run a key range |
| 10,000 tables restart in 5 s | **Missed:** 6.1-9.5 s, where 405b6710 took 8.0-12.4 s | Time it on a quiet machine; make status requests incremental |
| [First row](mass-deletes.md) in 10 ms after 24 million deletes | 8.2 ms, once they are merged | Skip before the merge, and in scans |
| [128 page servers](log-fan-out.md): parse once; the primary within 1.25 times | Parsed once, with no gain shown; 0.97 times the CPU time | Measure at 30,000 bookings/s, with packets |
| [Seals by shard](seals-by-shard.md); scrubbing resumes | Met, with 3,149 shards and 915 MB | |
| The night's expected answers and input bounded | [Done](real-size-night.md), the input with `--limit-input-disk` | |

## Backup, revert and history

[Backup and restore](backup-design.md) and [reverts and windows](load-revert.md) exist. The figures are from single runs of
`bench/measure_backup.py` at 0add6d68, with a directory on the cluster's disk, no bookings, and other work on the machine. So the CPU times
mean more than the durations.

| Target, in the order of the next steps | State |
| --- | --- |
| Loads of the last 24 hours can be reverted by default | **Not the default;** see `reverts_by_default.patch`. It raised a series of refreshes from 283 to 349 B/row, above the target of 300 ([figures](load-revert.md#what-the-default-of-24-hours-costs)) |
| With backup on, the night keeps its latency and four fifths of its bulk rates | **Not measured** |
| Staged loads with a preview | **Only as a [patch](staged-loads.md)** |
| Volume snapshots across a load recover to the position before its publish | `accept-data-loss` discards the later commits; see `test_volume_snapshots.py` |
| The history checker models backups and reverts | Done, with `--ledger`. `test_revert_faults.py` compares loads, reverts and restores with a model of its own while nodes are killed. `test_backup_faults.py` compares restores with scans of the source, also under failures of S3 |
| Restore at 1 GB/s for each page server | **Missed.** It is a load, bound by loaders: 5M rows, or 1.2 GB in all copies, took 2.9 s and 8.0 µs of CPU per row. Keys come sorted, so skipping the shuffle of table rows is the next step. A failover discards the finished tables |
| Page servers and log nodes upload directly | Loaders and the archiver upload instead. A base costs 4.9 µs of CPU and 148 B per row. A backup needs a loader |
| A commit is restorable within 10 s, and a load within 60 s | The log is copied every 2 s. A refresh of 1M rows was restorable after 2.8 s, at 7.2 µs per row; on an overloaded machine after 6.9 s. Not measured for larger loads or under bookings |
| A revert is cheap, and a thousand small loads do not slow reads | 20 µs of CPU per row, with the backup's copy of it; each key takes two point reads. A table has at most 16 holds of loads. After 1,000 small loads, scans and row misses cost as much as without holds |
| Space levels off over 30 refreshes | With 2M rows and a retention of 15 s, from refresh 12 on the archive cycled between 296 and 650 B/row, and the page servers between 386 and 489. Memory and latency were not measured |
| Read the past by time or by load | Built, with `holds create --window` as the retention of a table. `72000` names the page server's horizon; `bench/experiments/nearest_held_position.patch` adds the nearest held position |

## Applications

The targets are that real frameworks run unchanged, and that no indexed ORM query costs over 3 times PostgreSQL's CPU. The figures are of d9cef28c's changes on 429d948c, before their
last rebase, from one run each on a busy machine.

**The first is met,** apart from five steps that need features for later. These are the steps that pass in model-written scripts for each client and, in parentheses, at a3b7a83.

| Client | Steps | Client | Steps |
| --- | --- | --- | --- |
| Active Record | 9 of 9 (0) | Django, an application | 10 of 13 (5): not `JSON_OBJECT`, GIN, text search |
| SQLAlchemy and Alembic | 6 of 6 (4) | Django, a large table, with offloading on | 11 of 11 (3) |
| TypeORM | 9 of 9 (4) | Knex | 4 of 5 (4): not `jsonpath` |
| Sequelize | 9 of 10 (4): not ranges | Liquibase | 5 of 5 (1) |
| Prisma's schema engine | 4 of 4 (0) | `pg_dump`; PgBouncer | 1 of 1 (0); 3 of 3 (3) |

All 8 reproductions of catalog differences and all 7 of bad plans pass. Of 105 statements that real software sends, 36 are refused, mostly for index methods, text search,
partitions and SQL/JSON. CI has psycopg, SQLAlchemy, JDBC, node-postgres, psql and `pg_dump`; the other clients are not among the dependencies.

**The second is missed.** 19 of 24 queries cost over 3 times PostgreSQL's CPU, and the worst 45 times. For 17 of them the cause is the round that confirms each read; see
[index selection](index-selection.md#after-the-range-cache).

Done: the [row builder](row-builder.md), partial and expression indexes, generated columns, [Unicode case mapping](bug-ascii-only-case.md), [enums](user-types.md), `inet`,
[functions, triggers and temporary objects](routines.md), [databases](databases.md), [`LISTEN` and `NOTIFY`](notifications.md), and table sizes.
`test_random_user_objects.py` compares the types, routines and temporary tables with PostgreSQL across loads and a
failover, and found no difference in eight seeds. Neither their speed nor their effect on the booking transactions has been timed.

Next, in order:

1. Those timings, and the other clients in CI.
2. Counts from an index alone, which needs to know when no entry is stale.
3. ICU collations, cursors in PL/pgSQL, and [domains and `citext`](domains-and-citext.md).
4. A large write after DDL in the same transaction, and a `--database` option for the commands.

## The warehouse and the analysts

Times are from `bench/measure_large_statements.py` at e5ff458a, on 2 million shipments unless noted, and a machine at load 15 to 50. SideDB and PostgreSQL ran one after the other, so they are only indications.

| Target | State |
| --- | --- |
| Queries over the row budget run on workers | Done |
| `CREATE TABLE AS` and an `UPDATE` of a fifth of 20 million rows add under 64 KiB to the log | At 2 million rows: 1,813 and 279 bytes |
| Both are 10 times as fast as PostgreSQL | **Missed.** `CREATE TABLE AS`: 2.6, 6.5 and 6.2 s against 1.0-1.1 s; the later two followed an `UPDATE`, whose rows are merged on each read at first. `UPDATE`: 0.9-2.0 s against 4.6-8.9 s. At load 60 to 110, `CREATE TABLE AS` took 7-16 s |
| Both finish beside 30,000 bookings/s, within a ratio of 2 | An `UPDATE` or `DELETE` is [corrected](large-writes-beside-transactions.md) instead of failing. In one run on 4 million rows beside 30,000 bookings/s, four in a row took 1.5, 6.8, 4.4 and 11.2 s, and the p99 rose from 2.90 to 4.17 ms (1.44); the p99.9 rose from 5.8 to 42 ms, for an unknown cause. `CREATE TABLE AS` was not run beside bookings |
| `MERGE` | Runs on the primary, and workers find the rows of a large target. It does not run as a load |
| DDL and writes on the scan endpoint | Not built |
| dbt | All steps pass at 5,000 rows on d77c9dd1 with the scan changes up to 429d948c and `key_lists_and_summands.patch`. 5 million rows were last run before the temporary tables' merge |
| Slow query shapes within 1.25 times DuckDB's CPU | **Missed.** On 5 million rows, the geometric mean of 29 shapes is 3.4, and nine exceed 5 (the least of three runs, at load 40). The worst are sums of unconstrained numerics (32), four numeric divisions (6 to 30), a list of keys (17) and eight sums of one column (16). [Nested `EXISTS`](nested-subqueries-in-scans.md) is at 2.4, and a subquery in `ON` at 0.1. Two further shapes are refused: `TABLESAMPLE` and an array of percentiles. No untuned queries were run |
| Warehouses' files | All seven open cases passed on the same build as dbt, whose loaders read S3 themselves; that is now `objects_on_loaders.patch`. **Missed:** Parquet is still the most expensive input, because it [still becomes text](warehouse-files.md#what-parquet-costs) |
| [`sidedb export`](export.md) | Done. A full export and six incremental ones rebuild a table in PostgreSQL, with a node down during five. `--since` is also tested with loads of each mode, reverts, DDL and failovers, which found [one bug](bug-export-of-swapped-table.md). 2 million shipments: 4.7 s and 13.9 CPU s as Parquet, 8.0 s and 23.8 CPU s as CSV; 2,000 changed rows: 0.16 s |

Next: make fragments the map tasks of a load, which the [profile of `CREATE TABLE AS`](large-statements.md#where-create-table-as-spends-its-time) calls for. Then a vectorized
division, the [list of keys](exact-numerics-in-scans.md#a-prototype), and "Not done" in [large-statements.md](large-statements.md) and [warehouse-files.md](warehouse-files.md).

## Independent checks and the manual

[Promise checks](promise-checks.md) has the recorded histories and what they did not cover. Two model testers read and probed the features of 405b6710 to 486a7ae0. They found six wrong results, all
now fixed or refused: stale generated columns after a rewrite, a revert that skipped a newer `CHECK`, an `update` load that respelled a key, a large `UPDATE` that ignored `ON UPDATE RESTRICT`, and two of `citext`.
That yield from under an hour suggests that more remain. The node fuzzer found [a crash](bug-repeated-sweep-request.md).

| Check | State |
| --- | --- |
| Planted bugs | All patches apply, and a test keeps them so |
| The simulator's refusals | Each needs its cause in the log |
| An upgrade from each release by the changelog | Run from 405b6710. For the others, only their stored directories, in CI |

Two unit tests of the scheduler became [looser](promise-checks.md#changed-tests) with the token buckets. These adapted tests have had no second review: a `keep-newer` case of `test_load_modes.py`; two expectations of `extract_order_test.cc`; the tests that turn offloading off; the storage, fuzz and
simulation tests that use `SegmentFile`; the `node` column in `test_catalogs.py`; the hook in `duckdb_library_test.cc`; and a pause before the first `COPY` of `test_unrecorded_position.py`. That test
had failed once by keeping a row that was committed just before the load. The cause, that the log did not yet show the commit as durable, was inferred and not traced.

The README has a night's chart and the figures beside PostgreSQL. The pages on loading, operations, scans and the log are rewritten, and the others were corrected and given an example.

### Intermittent test failures

These have a fix: [shared ports](bug-test-clusters-share-ports.md), [a restarting node's process](bug-status-misses-restarting-process.md), [a new page server's replicas](bug-status-misses-new-page-server.md),
[a reported disk rate](bug-disk-rate-test-bounds-every-report.md), [a wait of `accept-data-loss`](bug-accepted-loss-waits-in-vain.md), and those under "CI passes every time" above.
