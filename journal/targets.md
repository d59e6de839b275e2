# Targets and measured state

Each section has the targets of one area of work, what was last measured and on which commit, and the next steps.

## No known lost data or wrong answer; the build

| Target | State |
| --- | --- |
| The 18 known bugs in data, results and privileges | Each has a fix and a test. A second model tried to break all but the time zone and build fixes, and found four gaps, which are closed |
| What remained of them | Three `keep-newer` bugs, now fixed. A retry on another host still takes a new position if its first run reached no node and its input is a pipe or a new copy ([why](bug-keep-newer-retry.md)) |
| Closed up to 1a20ce81 | Mixed LF and CRLF in CSV; staged segments overwritten before a publish; a `delete` extract lost to a later `update`; a cursor that omitted a loaded row |
| Data of all three releases opens | Tested in CI |
| Cluster version; retention holds | Landed. Holds have had no independent test |
| Locked dependencies; DuckDB from source | Done, except for Debian's test clients |
| CI in 15 minutes with warm caches | One run of 2a53569f in CI took 738 s; with cold caches on a shared machine, 1,342 s. See [build time](build-time.md) |
| Narrower `schema.h` and `settings.h` | **Not done.** `runtime/network.h` needs only `Address`, but brings `settings.h` into about 300 files; start there |
| `make demo` and a night of 20 million rows | On 4ef1f9b, one run each: no wrong answer and no failed transaction. Ratios of 1.42 and 1.64; the night refreshed 291,000 rows/s and scanned 28 million |

## The night

**The targets are not met.** They are for one 32-core machine, 20 million rows and 30,000 pipelined transactions/s, and must hold in one night.

| | Required | Goal | Servers of a3b7a83, one night | 18c287d, two nights on a noisier machine |
| --- | --- | --- | --- | --- |
| Ratio; loaded p99, ms | 1.5; 4.5 | 1.25; 3.5 | 1.53; 4.5 | 1.42, 1.36; 6.4, 6.2 |
| Worst 10 s over idle p99 | 2 | 1.5 | 2.1 | 2.0, 1.9 |
| Refresh, million rows/s | 0.9 | 1.5 | 0.29 | 0.17, 0.17 |
| The same with merges | 0.4 | 0.6 | 0.10 | 0.06, 0.06 |
| Scans, million rows/s | 200 | 400 | 30 | 22, 6 |
| Slowest query, s | 10 | 5 | 46 | 98, 188 |

The two columns are from different machines, so they show neither a regression nor its absence. A third night of 18c287d was stopped after 330 s.

Not run: interactive nights (1.5; 9 ms; half the bulk rates); the ratio of 2 with `--setsid`, `--pin-snapshot`, `--kill-page-server`, twice the workers, 60,000/s,
100 million rows and a second workload; and everything on separate machines (an idle commit p99 within 1.15 times that of `bench network --relay`).

**The new scheduler is not on main, and no night of the current code has been timed.** `bench/experiments/request_budget_scheduler.patch` has its second version, whose only comparison with
the duty cycles ran on a host that withheld 3 to 4 cores. [Bulk scheduling](bulk-scheduling.md) has those nights, and the evidence that the disk delays transactions far more than the cores do.

Next: measure that patch against main on a quiet host, and land it. Until then repair has no minimum rate on the network. Then [cheaper scans and refreshes](night-scan-reads.md).

### The cost of scans and refreshes

**The targets are not met.** These are single unpaced nights on a busy machine, with their data on tmpfs ([method and each change's gain](night-scan-reads.md#what-was-built)).

| | Target | Measured |
| --- | --- | --- |
| CPU per scanned row | 25 ns | 40 ns with the code of 367a13d4, and 45 with that of cb20b2ce under a higher load average. The divisor leaves out query 5's rows |
| Disk bytes per scanned row | 1 | 0.9 and 1.1 in those nights. 0.6 at a quarter of the size, with a prototype of eac12240, which halved the requests. Paced nights share fewer passes |
| CPU per refreshed row, with merges | 5 µs | About 6 with the code of 367a13d4; nothing was changed |
| Disk bytes per refreshed row, with merges | 600 | About 900; nothing was changed |

Next: test `LIKE` on 16 strings at once; a dictionary in the broadcast of query 4; fewer cache misses in query 3's groups. `SELECT *` of a large key range is distributed and exchanges every row,
which gave only 1.1 million rows/s on separate machines.

## Transactions

**No target is shown to be met in three runs.** The quiet figures are single short runs of 91643b09, on a table of 1 million rows with a cold cache. That commit has the
[range cache](range-cache.md), but neither [polling](busy-polling.md) nor the [cheaper executor](transaction-cpu.md#rows-and-expressions).

| With the primary on 8 cores | a3b7a83 | Required | Goal | Measured |
| --- | --- | --- | --- | --- |
| Idle commit p99 at 30,000/s, ms | 2.4 | 1.8 | 1.4 | Not measured; 2.6 for the whole transaction. Shorter append intervals raise it |
| Idle interactive p99 at 30,000/s, ms | 8-12 | 6 | 4 | Missed: 7.7, and 6.2 without any confirmation |
| Pipelined rate within a p99 of 5 ms | under 70,000/s | 100,000 | 150,000 | Not measured |
| Maximum: pipelined; interactive | 97,000; 51,000 | 120,000; 70,000 | 180,000; 100,000 | Not measured; missed: 39,000 in one period of 0.4 s |
| sysbench over PostgreSQL: 16; 64; 256 threads | 0.44; 0.89; 1.5 | 1; 1.5; 2 | 2 at each | 0.63; not measured; 2.01. A prototype of polling made 16 threads 1.9 times as fast |
| Bookings' p99 beside unlimited inserts | They fail | Twice idle | 1.25 times | Probably missed: [13 ms](write-flow-control.md#dropping-versions-stalled-new-connections) at 20,000/s, on a busy machine at 531041e7 |

In the same quiet run, at 16 and 256 clients, pgbench's prepared script had ratios of 0.86 and 3.08, and the order-entry mix 0.55 and 1.89.
cdbf9376 has all three. Two runs of 2 s on a machine at load 45-55 gave:

| Transactions/s | SideDB | Through the gateway | PostgreSQL |
| --- | --- | --- | --- |
| sysbench, 16 threads | 3,300, 2,684 | 2,413, 1,750 | 3,455, 2,916 |
| sysbench, 64 threads | 5,379, 3,236 | 3,448, 4,014 | 4,246, 4,064 |
| Order entry, 16 clients | 2,755, 3,314 | 3,278, 2,826 | 5,178, 5,039 |
| Order entry, 64 clients | 5,616, 9,214 | 4,321, 5,931 | 6,567, 6,374 |

A pipeline now continues after a Sync whose reply waits for the log. One connection that sent 100 independent inserts at a time went from 1,800-2,100/s to 38,000-49,000/s.

Next steps:

1. Time the committed polling on a quiet machine, with and without it, and in an interactive night. Then `measure_capacity.py --insert-sessions 16` and `compare_transactions.py --gateway`.
2. The commit's tail is the one disk that three logs share. Try fewer, larger appends to the third log node.
3. Order entry at 16 clients: about three first reads of rows remain in each transaction. Ranges of a few rows still change threads on a page server.
4. Wide rows: a range read and a miss still transfer whole rows, and an update logs one. Not measured again.
5. Confirm a `REPEATABLE READ` snapshot once. Drop a very large commit's versions in steps.
6. Build with link-time optimization. Two more class names occurred twice and are renamed; lint should check for that.

## Failures and maintenance

Each target is for 30,000 transactions/s on the gateway, during a refresh and scans. [The runs](failures-under-load.md) are few, on one machine and at most 6 million rows,
with 91643b09 and 3df266d4 plus a bulk scheduler that was not yet on main.

| Event | Target | State |
| --- | --- | --- |
| A page server answers 100 ms late | p99 within twice idle after 1 s | 0.1% of 5,000 reads/s take over 100 ms; **not measured at this load**. A silent one: p99 3.8 ms before, 3 to 11 ms in windows of 250 ms |
| The primary stalls or loses shards | The standby serves within 5 s, without flapping | Met in simulation; works on real processes; **not measured at this load** |
| Its process dies | Commits in 0.3 s; normal p99 in 2 s | Met: 0.10 to 0.16 s, and 0.5 to 1.5 s, in five kills |
| Its machine is silent | Commits in 1.2 s | Met: 1.11 s, and normal p99 after 2 s |
| Sessions at a failover | They stay usable | Done |
| Switchover | No short transaction fails; under 100 ms; warm cache | None failed; 63 to 96 ms, but the worst p99 is 170 to 200 ms. The hot keys' rows are fetched in 0.1 to 0.3 s, **with no gain shown** |
| Replacing a log node or standby; 3 to 5 log nodes | Online | [Done](log-membership.md). A replacement failed no transaction, and paused commits for 4 ms. A log of one node cannot grow |
| Upgrade | One node at a time | Done, but tested only with a simulated next release, and not in the simulator |
| Settings, replica count, certificates, secret | Online | [Done](online-settings.md). Sizes of caches and memory, thread counts and leases need a restart |
| A zone is lost | As a silent primary | Commits in 1.14 s, but **p99 was not normal within 4 s**; the repair was not measured |
| Operator's views | Sessions, locks, metrics, alerts, role defaults | Done. `LOCK ... NOWAIT` does not name the holder, no test raises `SideDBPageServerLagging`, and the dashboard was not opened in Grafana |

Next steps, in order:

1. Trace the recovery after a zone's loss, and the 100 ms of latency beyond each pause.
2. Repeat the runs at real size, with and without the hot keys. Delete that copy if it still gains nothing.
3. An independent review of log membership. The model is not part of CI, and the history checker has no mixed releases.
4. The gateway takes 47 us of CPU for each transaction, and is not in the simulator.
5. Make `latency_target_percent` and `cache_bytes` online settings.

## Real size

The goal is a refresh of 1.2 billion rows into 6 billion within 5 minutes, beside the bookings and analysts. That run has not been made, because the table below does not hold yet.
At [a tenth of the size](real-size-night.md), on 20 machines and with the faults, one night of 2e0ddee3 had no wrong answer or failure and a refresh of 234 s. It **missed** the p99 ratio (4.7),
the slowest query (255 s) and redundancy (181 s): repair has no floor for the network. With 100 page servers the primary's machine did not carry 30,000 bookings/s, only 20,000.

These are single runs of
`bench/measure_growth.py` on a busy machine, at de55e42 or, for shards and tables, its next change of the flusher.

| Target | State | Next |
| --- | --- | --- |
| [Footers](segment-metadata.md) within the budget; 120 GB served within 3 s | Bounded; that start is not measured | Measure it, and the cost for a row miss |
| [Index sweeps](index-sweep.md): one scan, in proportion to the change | 1.0 scans on 12 servers at ee6f43c6; the work still follows the table | Limit it to the change |
| [Shuffle](shuffle-bookkeeping.md) and checkpoints linear | Memory is (59-61 MiB); time is quadratic: 64 s for 1,671 segments and 509 s for 5,007 | Run at 20,000 splits, and resume four loads |
| [Shards](shard-cost.md): 1.3 times the cost at 3,300 | 1.32 times the CPU time and writes at 5,970 | Merge small shards |
| 10,000 tables restart in 5 s | Missed: 8.4 s. Later runs under a profiler at load 76-137 took 17.7, 30.4 (d66f038e) and 15.9 s (eac12240), so those changes show no gain | Flushes are serial, and each copies the list of all replicas: batch them |
| [First row](mass-deletes.md) in 10 ms after 24 million deletes | 8.2 ms, once they are merged | Skip before the merge, and in scans |
| [128 page servers](log-fan-out.md): parse once; the primary within 1.25 times | Parsed once, with no gain shown; 0.97 times the CPU time | Measure at 30,000 bookings/s, with packets |
| [Seals by shard](seals-by-shard.md); scrubbing resumes | Built and tested | Benchmarks |
| The night's expected answers and input bounded | [Done](real-size-night.md), the input with `--limit-input-disk` | |

## Backup, revert and history

[Backup and restore](backup-design.md) and [reverts and windows](load-revert.md) exist. The figures are from single runs of
`bench/measure_backup.py` at 0add6d68, with a directory on the cluster's disk, no bookings, and other work on the machine. So the CPU times
mean more than the durations.

| Target, in the order of the next steps | State |
| --- | --- |
| Loads of the last 24 hours can be reverted by default | **Missed: `load_revert_seconds` is 0 by default.** With it set, all modes are tested. Measure the night with it, then change the default. Holds raised the page servers from 240 to 386-504 B/row |
| With backup on, the night keeps its latency and four fifths of its bulk rates | **Not measured** |
| Staged loads with a preview | **Not built.** `loads publish` needs `PublishStage` without a `BuildStage`, and a preview needs the staged run in scans and their caches |
| Volume snapshots across a load recover to the position before its publish | **Not built**; it has an expected failure. The log nodes would have to discard committed records |
| The history checker models backups, reverts and staged loads | **Not built.** `test_backup_faults.py` compares restores with scans of the source, under failures of five roles and of S3, with three seeds. Reverts have no test with a failure during them |
| Restore at 1 GB/s for each page server | **Missed.** It is a load, bound by loaders: 5M rows, or 1.2 GB in all copies, took 2.9 s and 8.0 µs of CPU per row. Keys come sorted, so skipping the shuffle of table rows is the next step. A failover discards the finished tables |
| Page servers and log nodes upload directly | Loaders and the archiver upload instead. A base costs 4.9 µs of CPU and 148 B per row. A backup needs a loader |
| A commit is restorable within 10 s, and a load within 60 s | The log is copied every 2 s. A refresh of 1M rows was restorable after 2.8 s, at 7.2 µs per row; on an overloaded machine after 6.9 s. Not measured for larger loads or under bookings |
| A revert is cheap, and a thousand small loads do not slow reads | 20 µs of CPU per row, with the backup's copy of it; each key takes two point reads. A table has at most 16 holds of loads. Reads were not measured |
| Space levels off over 30 refreshes | With 2M rows and a retention of 15 s, from refresh 12 on the archive cycled between 296 and 650 B/row, and the page servers between 386 and 489. Memory and latency were not measured |
| Read the past by time or by load | Built, with `holds create --window` as the retention of a table. `72000` names the page server's horizon, not the nearest held position |

## Applications

The targets are that real frameworks run unchanged, and that no indexed ORM query costs over 3 times PostgreSQL's CPU. The first is met for 10 of the 11 scripts, apart from five steps that
need features for later. The second is **missed**. With [index selection](index-selection.md) and [join statistics](join-statistics.md), 24 queries on 500,000 rows cost 0.7 to 25 times
PostgreSQL's CPU, and 19 of them over 3 times, in one run on a busy machine just before 38631d6a. The range cache came later. The four planning cases of the primary pass, as does the scan endpoint's star join.

Steps that pass in model-written scripts for each client and, in parentheses, at a3b7a83. Each ran once: the left column on the first build of the commit that added enums, and the right one
on the commit that added `CREATE DATABASE`, both before their last rebase.

| Client | Steps | Client | Steps |
| --- | --- | --- | --- |
| Active Record | 9 of 9 (0) | Django, an application | 10 of 13 (5): not `JSON_OBJECT`, GIN, text search |
| SQLAlchemy and Alembic | 6 of 6 (4) | Django, a large table, with offloading on | 10 of 11 (3) |
| TypeORM | 9 of 9 (4) | Knex | 4 of 5 (4): not `jsonpath` |
| Sequelize | 9 of 10 (4): not ranges | Liquibase | 5 of 5 (1) |
| Prisma's schema engine | 4 of 4 (0) | `pg_dump`; PgBouncer | 1 of 1 (0); 3 of 3 (3) |

The miss is Django making a column of a large table required. It runs DDL and a large `UPDATE` in one transaction, which cannot be offloaded and fails with `54000`.

Done: the [row builder](row-builder.md), partial and expression indexes, generated columns, [Unicode case mapping](bug-ascii-only-case.md), [enums](user-types.md), `inet`,
[functions, triggers and temporary objects](routines.md), [databases](databases.md), [`LISTEN` and `NOTIFY`](notifications.md), and table sizes. Scripts compare them with PostgreSQL, but the random comparisons do not cover them. No test
restores them from a backup. Neither their speed nor their effect on the booking transactions has been timed.

Next, in order:

1. Those tests and timings, and the clients in CI.
2. A large write after DDL in the same transaction.
3. `pg_cursors`, `pg_prepared_statements`, and `pg_export_snapshot()` for a parallel dump.
4. Domains, `citext`, ICU collations, and cursors in PL/pgSQL.
5. For each database its own advisory locks, notification channels, privileges and size, and a `--database` option for the commands.

## The warehouse and the analysts

Times are from `bench/measure_large_statements.py` at e5ff458a, on 2 million shipments unless noted, and a machine at load 15 to 50. SideDB and PostgreSQL ran one after the other, so they are only indications.

| Target | State |
| --- | --- |
| Queries over the row budget run on workers | Done |
| `CREATE TABLE AS` and an `UPDATE` of a fifth of 20 million rows add under 64 KiB to the log | At 2 million rows: 1,813 and 279 bytes |
| Both are 10 times as fast as PostgreSQL | **Missed.** `CREATE TABLE AS`: 2.6, 6.5 and 6.2 s against 1.0-1.1 s; the later two followed an `UPDATE`, whose rows are merged on each read at first. `UPDATE`: 0.9-2.0 s against 4.6-8.9 s. At load 60 to 110, `CREATE TABLE AS` took 7-16 s |
| Both finish beside 30,000 bookings/s, within a ratio of 2 | An `UPDATE` or `DELETE` is [corrected](large-writes-beside-transactions.md) instead of failing. In one run on 4 million rows beside 30,000 bookings/s, four in a row took 1.5, 6.8, 4.4 and 11.2 s, and the p99 rose from 2.90 to 4.17 ms (1.44); the p99.9 rose from 5.8 to 42 ms, for an unknown cause. `CREATE TABLE AS` was not run beside bookings |
| `MERGE` | Runs on the primary, and workers find the rows of a large target. It does not run as a load |
| DDL and writes on the scan endpoint; large statements in the history checker | Not built |
| dbt | All steps pass at 5,000 rows on a462bb41. They passed at 5 million rows on a build of the temporary tables' branch just before its merge |
| Slow query shapes within 1.25 times DuckDB's CPU | **Missed.** [Mixed scales](exact-numerics-in-scans.md) and [outer joins with `OR`](bug-scan-quadratic-outer-join.md) take a tenth of the CPU or less, and divisions a third to a half. Nested `EXISTS` and a subquery in `ON` still pass 8 s on 1 million rows. DuckDB was not run again, nor were untuned queries |
| Warehouses' files | All seven open cases pass. **Not done:** loaders that read S3 themselves, and typed Parquet. A million shipments cost 7 to 8 CPU seconds as Parquet and 5 as CSV |
| [`sidedb export`](export.md) | Done. A full export and six incremental ones rebuild a table in PostgreSQL, with a node down during five. 2 million shipments: 4.7 s and 13.9 CPU s as Parquet, 8.0 s and 23.8 CPU s as CSV; 2,000 changed rows: 0.16 s |

Next: let loaders read the typed output of fragments and of Parquet, which removes the text stage of both `CREATE TABLE AS` and Parquet loads. Then a vectorized
division, nested `EXISTS`, and "Not done" in [large-statements.md](large-statements.md) and [warehouse-files.md](warehouse-files.md).

## Independent checks and the manual

**What was built after 128e35d8 has had only eight minutes of independent testing,** on about 1bbbd0d0. It found no lost data or wrong answer in restores to eight positions, 78,650 statements on the range cache
and `MERGE`, large writes beside small commits, pipelines across six kills, or a history with 42 faults. Export, `keep-newer` retries, plans at size, S3 and log membership were not covered. Its review found:

- `acknowledgment_after_one_copy.patch` and `damaged_tail_passes_for_torn.patch` no longer apply, so `tests/faults/planted_bugs/run.sh` aborts. **Not fixed.**
- The simulator's `history.cc` and `load_client.cc` accept three `keep-newer` refusals without checking their causes: a first position that is too old, a later extract, and an unrecorded position.
- The primary's `MERGE` case in `test_refused_statements.py` only tests a missing table. `wait_for_equal_logs` passes if every `flush_lsn` is missing. `test_monitoring.py` no longer has its earlier setup.

Since 128e35d8 these tests were also adapted by the authors of the changes: user types' OIDs compare as equal; `\y` is tested only under `COLLATE "C"`; two cases of `test_row_rechecks.py`;
`UncheckedEntriesAreRestoredAfterThePublish`; `InterruptedIndexSweepTest`; a `keep-newer` case of `test_load_modes.py`; the inputs of `test_log_membership.py`; two expectations of `extract_order_test.cc`; the hot shard's reads; and a pause before the first `COPY` of `test_unrecorded_position.py`. That test
had failed once by keeping a row that was committed just before the load. The cause, that the log did not yet show the commit as durable, was inferred and not traced.

[Promise checks](promise-checks.md) has the runs up to e458858: no violation in 189,737 operations under 198 faults. Holds, generated columns, and partial and
expression indexes came later, but `test_random_derived_values.py` has since found no difference from PostgreSQL in six seeds for all but holds, on 2a53569f.

These replaced or adapted tests have had no second review: `test_row_rechecks.py` and the `LATERAL` cases of `test_concurrent_sessions.py`; `test_refetch_*`; the tests that
now turn offloading off; the storage, fuzz and simulation tests that use `SegmentFile`; the `node` column in `test_catalogs.py`; and the hook in `duckdb_library_test.cc`.
Index builds now compare their built entries with the mapped entries instead of the input records, which is a weaker check.

The lesser known issues have left the README. It still lacks a night's chart and the figures beside PostgreSQL. Most older pages are not rewritten,
and `docs/benchmarks.md` has the figures of 0.3.0 and earlier.
