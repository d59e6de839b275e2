# Benchmarks of releases 0.1 to 0.3

These figures were in the manual until release 0.4.0. [Benchmarks](../docs/benchmarks.md) has the methods and the current figures.

## The night on one machine

One virtual machine with 32 AMD EPYC cores, 128 GiB and one disk runs all roles and the clients, with
`run_night.py --idle-seconds 15`: 30,000 transactions/s, 40 analysts and three refreshes. These are all three runs of each kind of commit
8a3893d. None had a wrong answer, a failed transaction or a failed query.
[The journal](cost-of-the-fixes.md) compares them with alternating runs of 0.2.0.

| | Pipelined, 20 million rows | Interactive, 10 million rows |
| --- | --- | --- |
| **Transaction p99, loaded over idle** | **1.53, 1.47, 1.33** | **1.84, 118, 1.61** |
| The same until the last publish | 1.64, 1.73, 1.46 | 1.92, 122, 1.86 |
| Transaction p99, idle / loaded, ms | 3.2 / 4.9, 3.4 / 5.0, 3.7 / 4.9 | 9.0 / 16.5, 8.3 / 973, 8.6 / 13.9 |
| Commit p99, idle / loaded, ms | 2.4 / 3.3, 2.7 / 3.3, 2.9 / 3.3 | 2.2 / 3.0, 2.3 / 4.5, 2.0 / 2.8 |
| Loaded p99.9 / maximum, ms | 13 / 37, 11 / 31, 11 / 24 | 29 / 53, 1,121 / 1,208, 29 / 64 |
| p99 of the worst 10 s, ms | 7.3, 7.1, 6.4 | 20, 1,129, 23 |
| Refresh, thousand rows/s | 269, 320, 273 | 126, 75, 204 |
| Scans, million rows/s | 14, 37, 19 | 24, 18, 14 |
| Slowest query, s | 74, 40, 45 | 32, 52, 42 |
| Loaded period, s | 97, 87, 70 | 67, 114, 74 |
| Cores stolen by the host, loaded | 0.08, 0, 0.04 | 0.05, 0.56, 0.02 |
| Initial load, without transactions, million rows/s | 2.2, 2.1, 2.5 | 3.4, 3.1, 3.4 |
| Stored bytes per row and copy, before / after | 122 / 144, 121 / 150, 121 / 182 | 123 / 151, 124 / 163, 123 / 154 |

**The second interactive run misses the promised ratio of 2:** a backlog of 1 s built up. Whether the contended host is the only cause is
unknown. The first two interactive runs also had backlogs before any bulk work, with a p99 of 405 and 192 ms.
The bytes at the end include the night's booking events, and the obsolete versions that are kept or not yet merged.
Page caches held 21% of the data, and 37-54% of the transactions read from a page server.
[The journal](bug-night-stalls.md) also has nights with the other options, on a shared host.

## On many machines

| Machines | Cores each | Nodes and settings |
| --- | --- | --- |
| 1 | 8 | The primary: 4 loops, a row cache of 12 GiB |
| 1 | 4 | The standby, the controller and the gateway |
| 3 | 4 | A log node |
| 12 | 8 | A page server: 8 threads, a cache for 22% of its data |
| 40 | 4 | 4 loaders (1 thread, 2 GiB) and a scan worker (4 threads, 7 GiB, a cache of 165 MB) |
| 1 | 8 | The benchmark |

They are AMD EPYC virtual machines on shared hosts, with 4 GiB per core and a disk of about 1.3 GB/s. Their traffic passes
through tunnels that use their own cores. Processors differ by up to a factor of 2, and speeds vary between runs. The
figures are of commit 6357f86, and each is from one series. The release's nights, and the sections from
[Faults](#faults) on, were measured earlier on other such machines, 39 of them, with as many cores for page servers
and for workers.

### One analyst

Seconds for 600 million rows. A cold run follows a restart of all page servers and scan workers, and a warm one is the median of
the next three. The table had been through the first night below, which leaves about a third of it obsolete.

| Query | 1 | 2 | 3 | 4 | 5 | 6 | Grouping | Self-join |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Warm** (goal for 1-6: 1.5) | **0.65** | **0.60** | **0.97** | **0.41** | **1.06** | **0.37** | **3.2** | **4.2** |
| Cold (goal: 4) | 5.1 | 3.9 | 4.9 | 3.0 | 10.0 | 1.3 | | |
| Release 0.1.0, second run | 20 | 19 | 36 | 8.7 | 5.6 | 1.9 | | |
| Release 0.1.0, first run | 51 | 47 | 53 | 35 | 37 | 2.1 | 122 | 226 |
| 20 workers, warm | 3.0 | | 1.9 | 0.70 | | | | |
| 5 workers, warm | 7.8 | | 7.9 | 3.8 | | | 32 | |

The grouping has 584 million groups, and the self-join matches all rows on two columns that are no key. The release ran on
the same machines and a freshly loaded table, with its two large queries beside the others. Query 5 lost its
connection in its cold series, apparently to the next restart, so its figures are from a later series, in which none of its columns had been read yet.

Queries 1, 3 and 5 miss the goal when cold. Columns that the workers have not cached are limited by the page servers' links:
with an earlier build and caches that were full of other columns, queries 1 to 4 had warm medians of up to 2.4 s.

From 5 to 40 workers, queries get 8.1 to 12 times faster, where the goal is 6.4. That includes the effect of eight times as
much cache. The figures for fewer workers are from two runs after a first one, and the grouping's is from one run.

| A worker fails during | Seconds, usually | With the failure | Goal for the difference |
| --- | --- | --- | --- |
| Query 3, killed (twice) | 0.96 | 1.88, 1.85 | 2 |
| Query 3, paused | 0.96 | 2.54 | 2 |
| The grouping, killed | 3.2 | 6.9 | 2, missed: its second stage starts again |

### The night

600 million rows, pipelined bookings, 40 analysts and three refreshes of 120 million rows. No run had a wrong answer, a failed
transaction or a failed query, and 51-68% of the transactions read from a page server.

| | Goal | 30,000/s | 10,000/s | Release, 30,000/s, two runs |
| --- | --- | --- | --- | --- |
| **Transaction p99, loaded over idle** | 1.25 | **3.78** | **1.97** | 1.31, 1.42 |
| Transaction p99, idle before / loaded / idle after, ms | | 122 / 325 / 86 | 51 / 67 / 34 | 45 / 59 / 52, 39 / 55 / 57 |
| Commit p99, idle before / loaded / idle after, ms | | 39 / 35 / 25 | 16 / 16 / 9.2 | 14 / 19 / 18, 14 / 17 / 21 |
| Bare round trip p99, ms | A third of the idle p99 | 3.8 | 3.8 | 8.5, 4.3 |
| Loaded p99.9 / maximum, ms | | 368 / 582 | 118 / 344 | 123 / 477, 148 / 553 |
| p99 of the worst 10 s, over idle | 2 | 4.4 | 3.0 | 2.9, 4.0 |
| p99 of the second around each publish, ms | | 190, 107, 74 | 73, 77, 50 | 196, 46, 42; 53, 45, 47 |
| Refreshes, s | 20 | 51, 46, 52 | 90, 83, 90 | 36, 34, 31; 47, 37, 39 |
| Scans while loaded, million rows/s | 3,000 | 555 | 701 | 299, 270 |
| Slowest query, s | 15 | 85 | 90 | 118, 106 |
| Bytes that page servers send per scanned row | A fifth of the release's | 0.73 | 0.53 | 6.3, 6.8 |
| Cores of the scan workers, of 160 | | 15 | 21 | |
| Initial load, million rows/s | | 8.0 | 5.6 | 8.3, 5.2 |

Only the goal for bytes is met, and latency and refreshes are worse than in the release's runs. The release's night was not
repeated on these machines, so the share of the machines in that is unknown. The slowest transactions spend 31-85 ms in page
reads, in idle periods too. At 30,000/s the primary used 4.0 cores, where the release used 2.7, and the loaded tail waited
another 248 ms in a queue. Scans and refreshes are limited by the [budget](../docs/isolation.md), not by their machines. The bare round
trip was measured once, between the two nights.

### Faults

A third night of the release had four faults during its first two refreshes, 20-30 s apart. Its idle p99 was 107 ms before and 41 ms after.

| Fault | p99 of the next 10 s, ms | Recovery |
| --- | --- | --- |
| 16 of 160 loaders killed | 97 | The refresh published after 49 s |
| A log node killed | 124 | Restarted 78 s later, and caught up within about 10 s |
| The primary killed, while that log node was down | 3,063 | The standby served after about 2 s. Each of the 2,048 connections lost a transaction's reply |
| A page server's machine destroyed | 34 | Full redundancy after 84 s, with a p99 of 56 ms meanwhile. The refresh waited for it, and took 131 s |

Every check passed: no acknowledged transaction was lost, those in doubt were applied wholly or not at all, each refresh
published once, and no node kept staged data. No query failed.

### Scaling

`--refreshes 0 --alone`, with 60 million rows, 40 loaders, 10 scan workers and 10 analysts per 3 page servers, on the build of
the release's second run. Efficiency is per page server, against the better run with 3.

| Page servers | 3 (two runs) | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| Refresh, million rows/s | 1.88, 1.03 | 2.98 (79%) | 6.05 (80%) | 10.7 (71%) |
| Scans, million rows/s | 284, 102 | 414 (73%) | 868 (76%) | 1,704 (75%) |

The goal of 80% is missed against that run. From 6 to 24 servers, refreshes scale at 90% and scans at 103%. Both wait for the
slowest page server, and a larger cluster is more likely to have a slow machine.

### Slow disks and links

3 page servers, 16 loaders, 6 analysts, 20 million rows and 3,000 transactions/s, on the build of the release's second run:

| Condition | Transaction p99, idle / loaded, ms | Ratio |
| --- | --- | --- |
| Page servers' disks capped to 130 MiB/s throughout, two runs | 16.7 / 35.1 and 25.4 / 44.0 | 2.10 and 1.73 |
| One page server's link capped to 300 Mbit/s during a refresh | 16.2 / 20.2 | 1.25 |
| The same, with `disable_isolation` on the page servers | 17.7 / 148 | 8.4 |

The first run on capped disks exceeds the promised ratio of 2. Its other idle period had 26.5 ms.

### PostgreSQL on the same machines

PostgreSQL 17.10 with 10 million rows, which fit in memory: a primary, two standbys (commit on 2 of 3) and pgbench, each on
its own 8-core machine. One short run.

| | PostgreSQL | SideDB, 600 million rows |
| --- | --- | --- |
| Transactions/s | 5,000 with 64 clients (p99 49 ms); 6,600 with 256 (156 ms) | 30,000 offered and served |
| Initial load, rows/s | 127,000, before the standbys existed | 5.2-8.3 million |
| Atomic refresh beside bookings and 40 analysts | 2 million rows, stopped unfinished after 109 s, when all 256 clients were waiting for locks | 120 million rows in 31-47 s |
| Scans meanwhile, million rows/s | 10, on a standby | 270-299 |

## Capacity

One run of 5-6 s per row on the 32-core machine, with both at 10 million rows, on a build from before release 0.1.0:

| | Transactions/s | p50 / p99, ms |
| --- | --- | --- |
| SideDB, 60,000/s offered | 59,900 | 1.9 / 3.9 |
| SideDB, 70,000/s offered | 69,800 | 2.1 / 4.7 |
| SideDB, 80,000/s offered | 79,900 | 3.1 / 8.5 |
| SideDB, 1,024 clients | 98,900 | 6.9 / 26 |
| PostgreSQL 17.10 at its best, with 64 clients | 14,900 | 3.8 / 13 |

The goal of 100,000/s within 5 ms is missed: a transaction takes 70 µs of the seven SQL loops, which saturates them.

## Loads

### Ten refreshes

`measure_refresh_series.py` with 8 million rows, three alternating runs on a busy machine:

| Per refreshed row | Goal | Commit 938143b | Release 0.1.0 |
| --- | --- | --- | --- |
| CPU of all roles, with compaction, µs | 8 | 9.2-9.8 | 17.3-19.0 |
| Of that, loaders | | 4.9-5.1 | 5.2-5.6 |
| Disk traffic, bytes | | 1,040 | 2,400 |

All copies of a row take at most 294 bytes once the merges have ended, and about 340 at a publish. The goal is 300.

### 50 million rows

`--parts refresh` on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk, before format 2.

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| Initial load, million rows/s | 2.87 | 2.61 | 2.74 | |
| Refresh, million rows/s | 2.76 | 2.41 | 2.64 | |
| **Refresh, rows per CPU-second** | **154,000** | **142,000** | **155,000** | 200,000 |
| Refresh, disk bytes read / written per row | 28 / 205 | 35 / 205 | 34 / 205 | |
| Compaction of one refresh / of three together, µs of CPU per refreshed row | 12.5 / 4.9 | 14.7 / 5.1 | 11.9 / 4.7 | |
| Stored bytes per row and copy, with the index: before / after ten refreshes | 100 / 98 | 100 / 98 | 100 / 98 | 125 / 187 |
| Row miss p99, ms: before / after | 1.03 / 1.01 | 1.38 / 1.12 | 0.90 / 0.87 | +20% |
| Index lookup p99, ms: before / after | 2.14 / 1.40 | 2.24 / 1.57 | 1.79 / 1.73 | +20% |

The refresh misses its goal: 6.5-7.0 µs a row against 5, where the estimated roofline is 3.2. The largest single cost is
string compression, at about a sixth of the CPU; no other function exceeds a twentieth.

### 10 million rows, beside PostgreSQL

Six cores of a busy machine of the same kind, with `--rows 10000000 --loaders 6 --set loader.memory_bytes=536870912
--refreshes 1`, alternating with `measure_postgres.py --primary-cores 4 --refresh-only` (PostgreSQL 17.10). In runs 2 and 3
other programs used those cores too, and loads run at idle priority.

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| Refresh, rows per CPU-second | 188,000 | 206,000 | 248,000 | 200,000 |
| Refresh, rows/s | 760,000 | 390,000 | 1,020,000 | |
| PostgreSQL's atomic upsert, rows/s | 35,000 | 37,300 | 36,300 | |
| **Ratio** | **22** | **10** | **28** | 20 |
| 1,000 loads of 1,000 rows, ms: median of the first / last hundred | 136 / 161 | 244 / 259 | 127 / 143 | 300 |
| The slowest of them, ms | 316 | 704 | 268 | |
| One file of 200,000 / 2 million shipments, s | 1.1 / 2.5 | 1.5 / 10.0 | 1.1 / 1.8 | |
| Its largest loader, MiB | 87 / 230 | 88 / 230 | 85 / 232 | |
| µs of CPU per row: 16-byte rows | 0.72 | 0.56 | 0.53 | |
| Text key / uuid key | 2.4 / 1.4 | 1.5 / 1.0 | 1.9 / 1.2 | |
| 200 columns | 25 | 26 | 17 | |
| 100 KB rows | 2,080 | 2,130 | 1,810 | |

A loader's memory grows with the input until it reaches its `memory_bytes`. No loader exceeded 344 of its 512 MiB in the `shapes` part.

## Scans

### 50 million rows

Before format 2, on the otherwise idle 32-core machine. CPU nanoseconds per row, as medians of three runs:

| Query | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| SideDB, warm | 29 | 31 | 28 | 18 | 19 | 2.0 |
| DuckDB, warm | 22 | 210 | 33 | 31 | 118 | 5.5 |
| SideDB, cold | 69 | 65 | 74 | 61 | 75 | 2.4 |
| DuckDB, cold | 42 | 240 | 60 | 49 | 204 | 6.7 |

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| **Warm: rows per CPU-second, over DuckDB's** | **3.44** | **3.28** | **3.29** | 2 |
| Warm: the worst query's CPU, over DuckDB's | 1.22 | 1.35 | 1.32 | 1.5 |
| Cold: rows per CPU-second, over DuckDB's | 1.82 | 1.71 | 1.69 | 2 |
| Cold: the worst query's CPU, over DuckDB's | 1.55 | 1.66 | 1.59 | 1.5 |
| Refreshed, over one run | 1.25 | 1.32 | 1.28 | 1.3 |
| The six queries in a row: refreshed, over compacted (`measure_loads.py`) | 1.52 | 1.46 | 1.42 | 1.3 |
| 40 wide scans, over the disk bytes of one | 0.89 | 0.86 | 0.92 | 3 |
| 40 analysts, million rows/s | 817 | 758 | 508 | |

Half of DuckDB's time is the time zone arithmetic of query 2; without that query the warm ratio is 2.2. Cold scans missed their
goals because a page of format 1 holds whole rows: they read 90 bytes a row where queries 1 to 4 need 3 to 8. A refresh adds a fifth more
rows to read, so 1.2 is its roofline. The six queries in a row miss by more, probably because their columns together
exceed the caches, and a larger share of them then comes from the disk.

### 10 million rows, and other shapes

On the six cores of the loads above.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Rows per CPU-second, over DuckDB's: warm / cold | 3.68 / 1.33 | 3.57 / 1.00 | 3.12 / 1.54 |
| The worst query's CPU, over DuckDB's: warm / cold | 0.90 / 1.89 | 0.97 / 1.92 | 1.21 / 3.18 |
| Refreshed, over one run | 1.19 | 1.33 | 1.18 |
| `SELECT 1` / a row by key, ms | 3.4 / 3.4 | 3.0 / 4.5 | 1.2 / 3.1 |
| Export, µs of CPU per row | 5.2 | 5.3 | 3.8 |
| CPU ms, SideDB / DuckDB: a filter on `customer_id` | 146 / 76 | 178 / 74 | 130 / 58 |
| 1 million text keys | 21 / 5 | 24 / 3 | 11 / 11 |
| 1 million uuid keys | 18 / 4 | 20 / 4 | 13 / 3 |
| 5 million rows of 16 bytes | 47 / 10 | 40 / 13 | 50 / 9 |
| 1,000 rows of 100 KB | 309 / 283 | 274 / 286 | 339 / 83 |
| 100,000 rows of 200 columns | 30 / 11 | 48 / 7 | 36 / 4 |

A plain sum costs several times DuckDB's, because its bytes pass between processes and little else is done with them. The first
scan after a refresh also merges the keys, which takes up to 250 ms for the million text keys.

## Disturbances

These are three runs on a virtual machine with 32 AMD EPYC cores that ran nothing else, of commit b96293c before its last
rebase. The idle p99 was 2.45, 2.31 and 2.62 ms. **Statement memory exceeded the promised ratio in two runs**, and scan memory is close to it.

| Name | Disturbance | p99 over idle, run 1 | Run 2 | Run 3 | Slowest booking, ms |
| --- | --- | --- | --- | --- | --- |
| cheap rows | Counts 9 million generated rows | 1.15 | 1.05 | 1.57 | 10 |
| slow calls | 1,000 hashes of 1 MB | 1.03 | 1.17 | 1.35 | 8 |
| one long call | One `LIKE` on 200 kB | 1.28 | 1.18 | 1.12 | 12 |
| sort | A million rows | 1.04 | 1.06 | 1.11 | 9 |
| hash join | 500,000 rows on each side | 0.99 | 0.98 | 1.25 | 13 |
| long script | 100,000 statements in one request | 1.02 | 1.27 | 1.20 | 12 |
| long statement | 50,000 rows of `VALUES` | 1.04 | 1.03 | 1.60 | 10 |
| large result | Four values of 15 MB | 1.04 | 1.13 | 1.17 | 9 |
| statement memory | Eight sorts at once exhaust the primary's `memory_bytes`, and fail | 1.94 | **2.05** | **2.42** | 20 |
| large commit | `COPY` of a million rows on the primary | 1.11 | 1.28 | 1.17 | 9 |
| cold range update | 90,000 uncached rows | 1.01 | 1.10 | 1.27 | 10 |
| queue table | Jobs are added, deleted and dequeued | 1.03 | 1.08 | 1.06 | 7 |
| spilling scan | A `DISTINCT` beyond 1 GiB | 1.06 | 1.13 | 1.05 | 8 |
| scan memory | Long values exhaust a scan worker's memory, and the query fails | 1.97 | 1.88 | 1.60 | 13 |
| endless planning | 40 nested subqueries, until a timeout of 1 s | 0.96 | 1.05 | 1.04 | 7 |
| ordered string_agg | A million rows, on the scan endpoint | 1.17 | 1.12 | 1.20 | 12 |
| wide header | A CSV header of 60 MB is refused | 1.05 | 1.05 | 0.99 | 8 |
| publish | Refreshes of the booked table, beside transactions of 1 s on other rows | 1.23 | 1.24 | 1.08 | 9 |
| index build | `CREATE INDEX CONCURRENTLY` on it, beside the same | 1.39 | 1.44 | 1.27 | 8 |
| constrained loads | 20 loads at once into a table with `UNIQUE` | 1.09 | 1.10 | 1.06 | 11 |
| many publishes | Small loads into the booked table, four at once | 1.05 | 1.14 | 0.98 | 9 |
| repair | A page server is killed and returns with an empty disk | 1.22 | 1.43 | 1.11 | 14 |
| many tables | 3,000 tables are created, flushed and read | 1.35 | 1.48 | 1.26 | 11 |

## A large cluster on one machine

Each column is one run on tmpfs and 26 cores that compilations kept saturated, which is why isolation was off. So the
table has costs, not throughput. CPU is in percent of one core.

| | 25 servers, 250 workers | 100 servers, 1,000 workers |
| --- | --- | --- |
| Shards at the end; serialized catalog | 3,531; 149 KB | 13,528; 580 KB |
| Primary: CPU outside the updates; peak memory | 2.8-3.2%; 105 MiB | 4.8-6.6%; 123 MiB |
| Primary: sent outside the updates | 21-59 KB/s | 67-101 KB/s |
| Controller: CPU; peak memory | 1.1-1.5%; 40 MiB | 3.1-5.1%; 50 MiB |
| Controller: polls while idle; sent | 86/s; 3-6 KB/s | 336/s; 9-17 KB/s |
| Sent by each page server while idle | 1.0 KB/s | 1.0 KB/s |
| The load: shard changes; their records; all log bytes | 1,227; 30; 46 KB | 2,931; 81; 161 KB |
| Repair of 294 replicas: records; time, with the 5 s timeout | 20; 10.3 s | 12; 8.0 s |

Extrapolated, not run: a real 3 TB table has the same catalog and polls, apart from longer keys. A lost server then has
60 GB to copy, which the other 99 receive two shards at a time each.
