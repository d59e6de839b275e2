# What is left in the tail

## The problem

After `disk-isolation.md` the night's p99 ratio was 1.45-1.73, and 100,000 transactions/s had a p99 of 18-26 ms. The guess
was that separate CPU and disk budgets would give more bulk work at the same ratio.

## Method

Virtual machines with 32 AMD EPYC cores that ran nothing else, 10 million rows, and the primary on 8 cores. An instrumented
primary wrote its histograms every 100 ms. Conditions changed every second in random order, and `perf` traced the block
layer and the wake-ups of the transaction path. Latencies are the primary's, without the client's 0.2-0.4 ms.

## Separate budgets: no gain

Loaded p99 in ms, and in parentheses the median of the ticks' p99, over 8-10 s each. Idle was 2.7 (2.6).

| Threads | Disk share 0.3 | 0.7 | 1.5 |
| --- | --- | --- | --- |
| 2 | 3.2 (2.9) | 3.3 (3.0) | 3.6 (3.1) |
| 5 | 3.8 (2.9) | 3.8 (3.1) | 3.8 (3.5) |
| 12 | 5.0 (3.2) | 4.0 (3.1) | 4.2 (3.7) |

Both resources cost latency, and no other proportion stands out, so the one budget stays. Only the two smallest
conditions are below 1.25 times idle.

## The trace

- There are no long disk stalls left: requests over 1 ms took 1.6 ms of each loaded second.
- The disk has a request in 73% of the idle time: 22% log writes, 24% their flushes and 23% row reads.
- Row reads grow from 190 to 400-500 MB/s once scans own the page cache and a publish has added a run. The budget falls to
  5 threads then, and is at 50 when they are back at 240 MB/s. So the 22 KB that a miss reads is what bulk work competes with.
- The worst ticks came within a second after each publish. The budget had grown to 17-20 threads in the upload, and then scans took
  all of it while the misses rose.

## Changes

| Change | Evidence | Its own gain |
| --- | --- | --- |
| The budget restarts at 2 threads after a publish of 100,000 rows or more | See above | The second around a night's first publish, at 20 million rows: 4.8-9.0 ms before, 5.0 and 5.3 after; not alternated |
| The loop that drops applied versions pauses after every 32 commits | At 75,000/s the log writer waited behind it for 8% of the time, up to 4 ms at once. Its interval of 3 ms did nothing, because page servers report every 50 ms | p99 at 70,000/s: 5.5 and 6.2 ms before, 4.7 after; on different hosts |
| During bulk work the latency target rises by at most 26% a probe | When the host took half the CPU time, a backlog outlasted the probes and became the target, and the budget rose to 99 threads | Shown in the unit test's model only |

The runs above had a mistake in the last change: the target rose by 3% a probe, not by 26%. A night with interactive clients
did not finish in 400 s on that build. It was not traced; an overloaded primary would have held bulk work at its minimum.

## What failed

**Polling before sleeping.** Loops polled for up to 700 µs (page servers: 200), to save wake-ups of 23-35 µs each and the
sender's interrupt, which was 15% of the primary's samples.

| Polling loops | Idle p50 / p99 | Loaded p50 / p99 | Busy cores, idle | Closed-loop rate |
| --- | --- | --- | --- | --- |
| None | 1.28 / 2.88 | 1.47 / 3.84 | 8 | 98,200, 98,500 |
| The primary's | 1.05 / 2.62 | 1.31 / 3.65 | 12 | 94,000, 94,500 |
| And the log nodes' | 0.91 / 2.75 | 1.15 / 4.03 | 14 | |
| And the page servers' | 0.91 / 3.52 | 1.09 / 4.48 | 17 | 97,000, 92,900 |

The median gains, the ratio loses, and p99 at 70,000/s rose from 5.5-6.2 to 8.5-9.9 ms. It was dropped.

**Delaying misses by 200 µs** for larger batches gave 90,400 and 100,100 transactions/s: no gain.

**Sixteen spare log files** instead of four were meant to save the filling of new ones with zeros, 53 MB/s in a night's first
minute. No gain was resolved, and the simulation's bound on an idle log's disk use failed, so it was reverted.

Two nights were lost to a host that withheld up to 15 of the 32 cores. A run needs its stolen time beside it.
