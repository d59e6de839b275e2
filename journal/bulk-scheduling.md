# Bulk scheduling

[The trace](refresh-trace.md) found two faults: a backlog in the clients is nearly invisible to the primary, and the kernel, not the class weights, divides
the cores. The first has a fix. The redesign for the second is written, but lost its first comparison and is only `bench/experiments/token_buckets.patch`.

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

`bench/experiments/request_budget_scheduler.patch` is **not shown to be better**. Its unit tests pass; no cluster, fault or simulation test has run with it.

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

## Next steps

1. Alternate the patch with main on a quiet host, and run the cluster, fault and simulation tests. `docs/isolation.md` needs rewriting with it.
2. Count row reads by kind, and vary the share of the cache that table pages keep.
3. Defer the moves that only follow unmerged loads.
