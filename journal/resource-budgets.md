# Budgets for each machine and resource

**Problem.** One budget served all machines and all resources (`isolation.md`). It fell after any stall, whatever the cause,
and a slow link slowed compaction everywhere. The release's night left most of its 32 cores idle and scanned on one of them.

All figures are from virtual machines with 32 AMD EPYC hardware threads that ran nothing else, beside 30,000 pipelined
bookings/s on 10 million rows, unless stated. Each is one run. Idle p99 varies between 2.7 and 5.6 ms from one run to the next, so
small differences mean nothing.

## Rooflines

**CPU.** Idle-priority processes that only compute, switched every 2.6 s. Median p99 of 2-6 seconds each:

| Processes | Their cores | p99, ms |
| --- | --- | --- |
| 0 | | 2.7 |
| 6, 12, 18 | All | 3.2, 3.3, 4.7 |
| 40 | All, or all but the one with the disk's interrupt | 10.2, 12.8 |
| 40 | 12 | 3.1 |
| 40 | 12, and transactions only on the other 20 | 3.4 |
| 40 | 18 | 4.4 |

Bookings and their client take 11-12 of the 32 cores, and 15-17 when interactive; about a third of that is waking threads.
So a ratio of 1.25 leaves bulk work about 12 cores, if it uses no disk, and a burst on all cores costs a factor of 4.

**Disk.** fio with three log writers and 16,000 reads/s of 4 KiB, beside 300 MB/s in evenly spaced requests, on a busy machine:

| Bulk requests | None | 64 KiB | 256 KiB | 1 MiB |
| --- | --- | --- | --- | --- |
| Log write p99 beside reads / overwrites / appends, ms | 0.72-1.06 | 0.77 / 0.72 / 1.32 | 0.91 / 0.82 / 1.29 | 2.8 / 1.5 / 2.5 |

At 1.3 GB/s the disk is saturated, and the log's tail is 8-10 ms. A refresh moves 1,040 bytes a row with its merges
(`compaction-policy.md`), so a million rows a second would take 80% of this disk by itself.

## The design

Nodes that serve transactions report their mean CPU wait, disk times and round trip to the primary. The primary compares each
with its value in the probes, and weighs them by how often a transaction meets them. When transactions are above their
target, it lowers the limits of the resources that add at least half as much as the worst one.

| Option | Verdict |
| --- | --- |
| A local controller on each machine, from its own delays | Reasoned only. A delay that no transaction notices would slow bulk work, and shared caches show in no local delay |
| Switching each limit off in turn, to see what helps | Reasoned only. With 40 machines it takes minutes |
| **The global latency decides whether, the local delays decide where** | Built. Separation of machines is tested only on a model, in `bulk_governor_test.cc` |

## What failed on the way

| Step | Result | Cause, and the next step |
| --- | --- | --- |
| Separate limits only (20 million rows) | Ratio 1.76; interactive 4.9. Scans 9 million rows/s | The CPU limit grew to 32 while it was not used, and each map phase then burst. Bulk threads are now confined to some cores |
| Pauses from wall time | Bulk work used 6 cores of a limit of 32 | A thread's wait for a core counted as running, and was multiplied by up to 31. Pauses now follow CPU time |
| One duty cycle for each class | Seen in profiles | 1,600 query threads starved the two threads of each page server that fed them. Nodes now share by weight |
| A limit above what the cores give (interactive, 20 million rows) | Ratio 1.46, but loaders got 0.7 cores and 115,000 rows/s | Transactions also run on the bulk cores. The queue for those then favours the class with the most threads. The limit now follows the CPU time that bulk work gets |
| The limit followed the small demand of idle compactions | It was 1 when the first refresh began, which took twice as long | Below its initial value a limit now grows four times as fast |
| One queue for the disk | Uploads got 100 MB/s; compaction lasted over 100 s | Scans have the most threads. Classes now have weighted queues before the common one |

With everything else equal, reserving no cores gave a ratio of 1.80 (2.17 during refreshes), and reserving twice the transactions'
cores 1.36 (1.47). A night with 1.25 times did not finish in 130 s, because of that slow compaction.

Keeping transactions off the bulk cores as well made things worse in every test: on 16 cores, interactive p99 was 270 ms instead of 15.

The first touch of a virtual machine's memory is a fault in its host. It showed as milliseconds in `operator new` and
`memmove`. Most of the runs above therefore touched 96 GB once beforehand.

One night of 20 million rows did not finish in 240 s while its host withheld 400 CPU-seconds; it left no figures.

## Class weights

Alternating nights of 20 million rows with idle periods of 15 s. In 8cd797f, scans had half the weight of loads and of compaction.

| | 8cd797f | The release, 3262d73 |
| --- | --- | --- |
| Seconds that the CPUs waited for the host | 22, 3, 69 | 254, 2, 2 |
| p99 ratio | 1.33, 1.26, 2.23 | Not finished in 260 s, 1.99, 1.48 |
| p99 ratio during the refreshes | 1.36, 1.25, 2.64 | |
| Idle p99, ms | 3.43, 3.24, 2.99 | 2.65, 2.73 |
| Loaded p99, ms | 4.55, 4.07, 6.64 | 5.26, 4.03 |
| Refreshes, thousand rows/s | 279, 376, 195 | 150, 222 |
| Scans, million rows/s | 9, 12, 12 | 31, 28 |
| Loaded period, s | 89, 56, 105 | 152, 165 |

Scans were starved, so the three classes now weigh the same. They are bound by the disk: query 5 reads whole rows, and each
publish and merge brings uncached segments. The shorter loaded period also spreads their cold start over fewer seconds.
Part of the better ratio is a worse idle p99. With equal weights, scans ran at 23-24 million rows/s and refreshes at 304,000-309,000
(`docs/benchmarks.md`). One of those three nights was still compacting after 190 s on a quiet host, and was not traced.

Three earlier nights of 10 million rows, on a host that withheld 3 to 10 of the cores, had backlogs of seconds, two of them in an
idle period too. They say nothing about the budgets.

## On separate machines

The first nights on 58 machines had ratios of 3.78 at 30,000/s and 1.97 at 10,000/s, with slower refreshes than the release
had on other machines. They were not traced. The release was not run beside them, so it is unknown whether the budgets, the
extra CPU of the transaction path or the machines are the cause.
