# Bulk scheduling

[The trace](refresh-trace.md) found two faults: a backlog in the clients is nearly invisible to the primary, and the kernel, not the class weights, divides
the cores. Token buckets replaced the duty cycles in 75731ef5, after two versions that were only patches. [The measured rates](#the-limit) remain far below the required ones.

## Backlogs

A pool with a backlog hands each connection to the next transaction at once. So the primary adds up the time that sessions spend in and between
transactions, each interval capped at 100 ms. If they are idle for under a tenth of a tick, and were clearly idler without bulk work, all limits fall to their
minimum and no unloaded latency is learned. After 10 s the busy sessions count as normal, because a closed-loop client looks the same.

| Rejected, by reasoning | Why |
| --- | --- |
| Busy sessions over connected ones | Another application's idle pool would hide the backlog |
| Short gaps before transactions | A pool that reuses its latest connection always has those |
| Stopping bulk work entirely | The busy sessions may be waiting for DDL that runs as a load |

In two pipelined nights the sessions were idle for 58-61% of the time on average, so the rule is far from firing by mistake there. That it drains a real backlog is
tested only on the model in `bulk_governor_test.cc`. No interactive night has run with it.

One night of 4ef1f9b on a quiet machine had a ratio of 1.64 (4.5 ms), 0.29 million refreshed rows/s (0.11 with merges), 28 million scanned rows/s and a slowest query of 55 s.
It had no wrong answer, failed transaction or node exit.

## Token buckets

| Part | Design | Reason |
| --- | --- | --- |
| Bucket | One for each cluster, machine and resource, in shared memory. A thread takes a ticket and sleeps until its queue's granted total passes it. Any waiter refills all queues by weight | No lock, so a stopped process blocks nobody. Unlike a reserved start time, a ticket follows a new rate at once |
| Cost | CPU time; bytes plus 16 KiB for each request | The [disk's measured rates](disk-isolation.md) put the fixed cost near 10 KiB |
| Weights | Repair 12, load 6, scan 2, merge 2, scrubbing 0.1. Page servers have their own queue in each class | Up to 900 scan threads would otherwise precede the 24 that supply them |
| Cores | 1.25 times those of transactions are reserved, instead of 2 | The limit must be below what the allowed cores can give |
| Controller | A limit grows only in a tick that used 85% of it, and falls with the excess latency and its resource's delay. A suspension every 10 s | |

**Result.** Alternating nights of 20 million rows on one 32-core machine, with a limit of 330 s each. That machine was slower and noisier than those of the trace: its
idle p99 was 4.5-8.0 ms.

| Scheduler | Ratio | Loaded p99, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s | Merged / deferred, GB | CPUs waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Duty cycles (18c287d) | Stopped in its last idle period | | | | | | 1,429 |
| Token buckets | Stopped; a query from before the last publish was running | | | | | | 79 |
| Duty cycles | 1.42 | 6.4 | 168 / 56 | 22 | 98 | 4.6 / 0.15 | 21 |
| Token buckets | Stopped during the merges | | | | | | 50 |
| Duty cycles | 1.36 | 6.2 | 171 / 56 | 6 | 188 | 5.0 / 0.61 | 23 |
| Token buckets | Stopped; such a query was running | | | | | | 90 |

**The likely cause was a unit.** Nodes reported their disk usage in bytes per nanosecond. The disk therefore never counted as used, and its limit stayed at the
initial 128 MB/s. The governor's tests supplied their own reports, so none noticed. The guesses had been a sinking limit, the host's stalls, moves and old snapshots.

## The second version

This version became 75731ef5. The nights of this section did **not show it to be better**.

Each row is one night of 20 million rows and 30,000 transactions/s, with idle periods of 10 s and a trace of each tick. The 32-core hosts differed.

| Variant | Ratio | Loaded p99, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s | CPUs waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| Duty cycles (8f84c1f4), idle periods of 15 s | Stopped at 270 s, in its last idle period | | | | | 183 |
| Buckets, fixed at 10 cores and 600 MB/s | Stopped at 200 s, in its checks | 13.1 in the primary | | | | 151 |
| Random limits every 1.2 s, six refreshes | Stopped at 210 s | 5.4 in the primary | | | | 9 |
| Random limits: 5-14 cores, 200-850 MB/s | 2.49 | 8.0 | 335 / 134 | 63 | 25 | 36 |
| The first controller, with the unit fixed | 1.69 | 5.4 | 240 / 104 | 9 | 85 | 20 |
| Changes A | Stopped at 220 s, in its checks | 4.0 in the primary, over 2.6 | | 8 | | 21 |
| Changes A, `latency_target_percent` 160 | 1.72 (commits: 1.85) | 5.6 | 372 / 138 | 37 | 40 | 19 |

The changes within a group went in together, so their own gains are unknown.

- **A.** A request costs 64 KiB. A limit falls in proportion to its use. Scrubbing gets at most an eighth. Repair has minimum rates of 1 core, 160 MB/s of disk and
  60 MB/s of network. 1.75 times the transactions' cores are reserved.
- **B.** The 95th percentile counts with its median over five ticks, and the 99th may grow by half. Limits fall half as fast, and return to their initial values without
  being reached. Scans weigh 3.

A and B together alternated three times with the duty cycles of 3df266d4, at 8 million rows. **The host withheld 3 to 4 cores,** and most idle periods had backlogs. So
the latencies say nothing, and the rates come from inflated targets. No night had a wrong answer or a failed transaction.

| | Duty cycles | Token buckets |
| --- | --- | --- |
| Refresh, thousand rows/s | 119, 154, 105 | 195, 175, 171 |
| Scans, million rows/s | 22, 20, 18 | 36, 29, 35 |
| Slowest query, s | 41, 35, 39 | 27, 38, 28 |
| Loaded p99, ms | 1,151, 224, 3,038 | 1,932, 2,286, 1,218 |

### What delays transactions

Least-squares fits of the logarithm of each tick's p99 disagree in size. Both give the disk far more weight than the cores.

| Growth of the p99 for each | Random limits | Changes A, under the controller |
| --- | --- | --- |
| Core of bulk work | 1.3% | 0.9% |
| 1,000 reads/s | 5.8% | 2.0% |
| 100 MB/s read | -5.4%, collinear with the requests | 2.4% |
| 100 MB/s written | 12% | 0.8% |
| 100 MB/s discarded | 2.6% | 3.1% |

- **Transactions' own reads rise from 12,000/s to 17,000-24,000/s,** which no limit controls. At 4 million rows, the primary's misses rose by only a fifth after a publish, while
  scans took 170 of the 208 MB of cache. Without scans, that cache answers half of the row reads. So eviction is the likely cause; the reads were not counted by kind.
- **The first controller starved the CPU** at a limit of 2.9 cores, although the waits for a core had not grown. The limit fell in every slow tick and grew only when it was reached.
- **The repair class took 35-64 MB/s in nights without a failure,** as much as the uploads. Shard moves are the suspect.

## The limit

Each row is one night of 20 million rows and 30,000 pipelined transactions/s on a 32-core host that withheld under 0.2 cores. The hosts differed. The fixed limits
come from `bench/experiments/scheduler_trace.patch`, with 16 KiB for each request. Idle periods had 10 s, and 15 s in the first row. No load kept its replaced rows.

| Scheduler | Cores allowed | Ratio | Loaded p99, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- | --- |
| Duty cycles (405b6710) | | 1.63 | 4.4 | 247 / 69 | 16 | 99 |
| Fixed at 12 cores and 300 MB/s | 20 | 1.96 | 5.8 | 303 / 71 | 60 | 58 |
| 7 cores and 700 MB/s; the order of reads below; loads weigh 9 and merges 4 | 21 | 1.95 | 5.9 | 305 / 131 | 99 | 34 |
| The same with 9 cores | 29 | 2.35 | 7.3 | 484 / 196 | 123 | 19 |
| Required | | 1.5 | 4.5 | 900 / 400 | 200 | 10 |

**No night came near the required figures together.** With fixed limits, little over half of the required rates already break the promised ratio of 2.

- **CPU.** A refreshed row took 5.5 µs until its publish, and a scanned row 53 to 56 ns. The required rates need 5 and 11 cores, and 7 already gave a ratio of 1.95.
- **Disk.** The merges after three refreshes cost 9 to 12 GB, the uploads 3.7 to 4.8 GB, and the scans 13 GB or more. 400,000 rows/s with merges allow 30 s, so about 900 MB/s.

| Phase of the three nights with fixed limits | Bulk cores | Bulk disk, MB/s | p99 in the primary, ms | Mean log write, µs | Transactions' reads a second |
| --- | --- | --- | --- | --- | --- |
| Idle, before | 0 | 40-50 | 2.8-3.3 | 136-151 | 13,000 |
| Merge, 12 cores and 300 MB/s | 3.3 | 304 | 4.0 | 162 | 15,000 |
| Merge, 7 cores | 6.0 | 491 | 5.2 | 207 | 18,000 |
| Merge, 9 cores | 8.5 | 511 | 6.1 | 243 | 21,000 |
| Map, 7 cores | 6.9 | 223 | 5.6 | 183 | 22,000 |
| Build, 7 cores | 6.6 | 349 | 4.9 | 191 | 20,000 |

- **The cores matter too, not only the disk.** Within each night, the median p99 of a tick differed by at most 0.8 ms between 150 and 750 MB/s, and the map phase was among the worst
  with the least disk traffic. The log's writes slow down with the cores, so the governor took that delay for the disk's.
- **The kernel still divides the cores if the limit is high.** With 29 cores allowed and about 24 busy, 45 to 75 bulk threads waited for a core. Loads got less than scans despite three times
  their weight: a load has about 20 runnable threads, and the tokens that it cannot use go to the scans, which keep the run queues full. The suspect was that Linux wakes an idle-priority
  thread on a core that runs another one, but nice 19 gave the classes no more CPU time below.
- **Scans do evict the transactions' pages, and protecting them was not built.** With 800 MB of row blocks cached, half of 24,000 row reads a second reach the disk; beside scans, nine tenths or more.
  By calculation, 100 MB of row blocks save 1,400 small reads a second, or 28 MB/s of the budget. The same space for query 5's columns saves 400 MB in each pass, so it is worth more at a pass every 14 s or less.
- **Shard moves still took 55 to 78 MB/s during the merges,** although the balance now ignores obsolete versions; that change showed no gain. In a night at a tenth of the size, with scaled thresholds, 20 of 21 moves
  followed splits of the two small tables that transactions write, and one moved a shard of the large table off a hot server. At full size, 6 to 11 moves of that table were three quarters of the moved bytes; their trigger was not traced.

### Factors at random

One night of six refreshes changed five factors every 2 s. These are least-squares effects over 81 intervals, on a host that withheld 0.6 cores. Their standard errors are about 6 and 8 points.

| Factor | Median p99 of a tick | p99 | What bulk work gained |
| --- | --- | --- | --- |
| 650 MB/s instead of 250 | +16% | +11% | 281 MB/s |
| 30 cores allowed instead of 16 | +12% | +18% | 0.8 cores |
| A limit of 8 cores instead of 4 | +5% | +3% | 1.8 cores |
| Requests of 64 KiB instead of 256 | +2% | +2% | Nothing |
| Nice 19 for all bulk threads | +3% | +9% | Nothing |
| Nice 19 for loads and event loops only | +17% | +31% | 0.4 cores for loads, mostly from scans |

So the idle policy and the large requests stay, and more cores are reserved.

### Cheaper scans under a limit

| Change | Reason | Its own gain |
| --- | --- | --- |
| A batch with fewer bytes to read gets the disk first | Narrow queries end sooner, so more analysts wait in query 5 and share its reads | With the next row, below |
| A scan is not hedged for 20 s while its server answers others | After 5 s in a paced queue, the other replica read its own disk for it | |
| Scan workers sample their event loops every 10 ms | These monitors have the priority of transactions. All monitors took 0.5 cores in a night, and under 0.25 without bulk work | Not timed |

One night each of 2 million rows and 40 analysts, limited to 1.3 cores and 40 MB/s on a busy machine, where the CPU bound the rates:

| | Scans' disk use in the map / build / merge phase, MB/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- |
| In order of arrival, with hedges | 21 / 13 / 15 | 16 | 16 |
| **The first two changes** | 16 / 10 / 8 | 17 | 21 |
| Those, and cache priority for narrow columns instead of wide ones | 21 / 12 / 13 | 15 | 23 |

### The controller

Single nights as above, with the order of reads, 16 KiB for each request and weights of 9 and 4. **The controller of 75731ef5 broke the promise in all of them.**

| Variant | Stolen cores | Ratio | Loaded p99, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- | --- |
| Starting at 450 MB/s; 1.25 times the cores reserved | 0.8 | 4.05 | 12.4 | 208 / 88 | 44 | 80 |
| Starting at 350 MB/s | 0.7 | 2.61 | 8.6 | 172 / 108, with most merges after the period | 38 | 51 |
| That, with nice 19 and 1.25 times reserved | 0.1 | 2.22 | 6.9 | 305 / 92 | 57 | 66 |

The CPU limit stayed at 4 to 7 cores while the p95 was far above its target, and only the disk limit fell. It also started at 8 cores, and five of the last night's eight worst ticks were in its first second.
7d965403 starts at a tenth of the cores, reserves twice the transactions' cores, holds the p99 to 1.25 times, and lets the CPU share the disk's blame. A night with those constants,
but not that last rule, did not finish in 330 s on a host that withheld 1.25 cores. Many other attempts were void or aborted, because their hosts withheld 3 to 14 cores.

Two nights of 7d965403 with its defaults ran on one host, with idle periods of 15 s and without the trace. Loads now kept their replaced rows for a revert, and the transaction path had changed too,
so the difference from the duty cycles is not the scheduler's alone.

| Stolen cores | Ratio | Idle / loaded p99, ms | Worst 10 s, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.02 | 1.44 | 2.9 / 4.2 | 5.3 | 249 / 104 | 102 | 31 |
| 0.67, during the merges | **2.98**; 1.84 until the last publish | 2.9 / 8.5 | 15 | 222 / 67 | 16 | 106 |

In the quiet night the limits averaged 6 to 7 cores and 290 to 480 MB/s, and loads used only 0.8 to 2.1 cores. So it had a lower ratio than the night fixed at 7 cores and 700 MB/s, at similar rates:
those fixed limits show what a constant budget costs, and are no bound. The controller does not keep the promise on a host that withholds cores; the duty cycles did not either.

## Next steps

[The latency target](latency-target.md) has later nights and the answer to the first question. [The backlog rule](bug-backlog-not-detected.md) has changed too.

1. Loads use a third of the cores that their weight allows, because [their build phase waits for the disk's limit](load-share-on-one-machine.md). Trace the moves of the large table, and give moves no floor. Split the small tables by their stored bytes, without memtables.
2. The event loops of scan workers and loaders took 1 to 2 cores outside the budget. [Charging them](load-share-on-one-machine.md#charging-the-event-loops) gave loads nothing; whether it helps at the minimum limits is untested.
3. A third of the nodes' samples in one profile, on a busy machine, were in the kernel's wake-up paths. Fewer, larger batches would also interrupt transactions less often.
