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

A stopped night leaves no figures, so the refresh rate with token buckets is unknown, and so is the cause. Two mistakes: the buckets, the weights and the
controller changed in one step, and the timeline was not saved while the night ran.

The suspects, none of them checked:

1. The disk limit falls in every slow tick but grows only in a tick that reached it. On a noisy host it may sink to its minimum of 16 MB/s.
2. Both controllers take a host's own stalls for the effect of bulk work. They compare with a few suspensions of 0.3 s, which mostly miss those stalls. That would also
   explain the query of 188 s.
3. Shard moves are in the repair class, and took 4.6 disk threads during one night's merges. Their weight went from twice that of scans to six times.
4. Loads end sooner at the scans' expense, so more queries are left on old snapshots, and each reads its own uncached segments.

## Next steps

1. Make the night write its timeline as it runs.
2. Run the patch with fixed limits of 10 cores and 600 MB/s, against the sixth row of the trace. That measures the buckets alone.
3. Give moves the weight of merges. Then change the controller: lower a limit only while alternating ticks with and without bulk work differ.
4. Trace the disk stalls during merges, by turning off the release of deleted files.

A scheduler alone will probably miss the targets. With analysts, no fixed limits gave more than 67 million scanned rows/s or a slowest query under 28 s, and at 10 cores
the median second's p99 was already 6-10 ms. [Cheaper scans](night-scan-reads.md) are needed too.
