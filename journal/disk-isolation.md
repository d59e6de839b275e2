# Isolation on one shared disk

## The problem

`isolation.md` was written on 8-core machines, where the CPU scheduler caused the tail. On 32 cores at the reference shape
(20 million rows, 30,000 transactions/s) the first night did not finish in 230 s. With priorities only, the p99 ratio was
3.0 and 3.3, the commit ratio 2.3 and 2.4, and bulk work used 7 cores. Page servers read 1 GB/s, all that the disk gives.

**Roofline.** The virtual disk behaves as one first-come, first-served queue (fio, direct I/O, on a busy machine):

| Requests | Rate | A synchronous 12 KiB write beside them, p50 / p99 |
| --- | --- | --- |
| 8 KiB, 20 KiB, 256 KiB at depth 32 | 69,000, 38,000 and 4,600 a second | |
| 256 KiB at depth 1 | 0.9 GB/s | 0.32 / 1.5 ms |
| 256 KiB at depth 8 | 1.65 GB/s | 2.3 / 7.4 ms |

At 30,000 transactions/s it already serves 4,300 log writes and 10,000-16,000 row reads a second.

## Method

An instrumented build kept histograms of each stage in shared memory, and read its parameters from there. During one
steady workload a script switched conditions every 1.5-2 s in random order, 4-7 times each, on an otherwise idle
32-core machine. Single stalls dominate a window of that length, so small differences are not resolved.

## Pacing the disk

Scans only, no CPU limit; p99 in ms:

| Condition | Bulk MB/s | Log write | Transaction |
| --- | --- | --- | --- |
| Bulk work suspended | 3 | 1.00 | 5.2 |
| Idle I/O class, no pacing | 731 | 3.44 | 8.4 |
| Each process paces itself | 275 | 2.05 | 7.7 |
| One schedule for all processes, idle I/O class | 400 | 2.43 | 8.6 |
| **One schedule, best-effort class** | 454 | 1.58 | 6.3 |
| The same with requests of 128 KiB | 382 | 1.76 | 6.7 |
| The same at half the rate, 256 KiB | 222 | 1.36 | 5.3-6.9, and one window of 33 |

Independent processes collide, so they need a common schedule. The idle class hurts: `mq-deadline` holds its requests
back while any other is pending, and then sends them all. Smaller requests gain nothing.

The schedule is one timestamp, not a semaphore, because a stopped process must not hold it. An interval is the
request's measured duration over a share, so no rate is configured. The share is the thread budget over the machine's
cores. Two separate budgets were considered and not built; see the last section.

## Other stalls

| Cause | Evidence | Change |
| --- | --- | --- |
| The log writer waited for a 3 ms slice of the maintenance loop or the prefault thread, on its core | Commit p99 4.3-4.8 ms beside a log-write p99 of 0.9 | Slices of 0.3 ms for transaction threads; prefaulting the row cache at the start; dropping versions every 3 ms |
| All page servers flushed at once, every 10 s | Backlogs of 50-150 ms | Random intervals, and 30 s |
| Deleting 1 GB stalled the disk for 236 ms, up to 40 ms at a time | A read probe beside `rm` | Truncation in steps: 43 ms and at most 5 ms, in the probe with 2 MiB steps |
| A publish read a page for each cached key of the load | p99 of 9-18 ms in its second, with priorities only | Key filters first, and few rows: 5.7-8.0 ms with the budget |
| Freeing 4 GB of memory stalled the disk for about 250 ms, in pieces of 2-4 ms | The same probe. Probably the hypervisor reclaims free pages on the disk's thread | Loaders keep their memory between loads |

The first two and the work in `transaction-cpu.md` went in together, and took idle p99 from 4.7-5.9 ms to 2.7-3.8. Their
single gains were not measured, and neither was that of the gradual truncation in a night.

## The trade-off

Nights of 10 million rows with one refresh and idle periods of 7 s, one run each. The primary had 8 cores unless stated.

| Control | p99 ratio | Commit ratio | Refresh, rows/s | Scans, million rows/s |
| --- | --- | --- | --- | --- |
| Off | 176 | 6.0 | 517,000 | 231 |
| Fixed budget of 32 threads (disk share 1) | 1.55 | 1.51 | 330,000 | 89 |
| Fixed budget of 16 threads, on a noisier host | 1.66 | 1.52 | 197,000 | 29 |
| **p95 held to 125%, p99 to twice that** | 1.49 | 1.33 | 364,000 | 32 |
| p99 held to 125% too | 1.20 | 1.11 | 121,000 | 19 |
| The same, primary not confined | 1.39 | 1.36 | 132,000 | 23 |

Without isolation, bulk work takes 900 MB/s of a disk that transactions need too. So 60% of that throughput and a ratio of
1.25 exclude each other here, until bulk work reads fewer bytes. The stricter rule reached the goal in one run of two, at
a third of the refresh rate, and was not adopted.

Full nights of 20 million rows on 752b9bd, three runs each, gave ratios of 1.48, 1.45 and 1.73 (baseline: 46.5 and 41.1), with
refreshes at 222,000-260,000 rows/s (153,000-175,000) and scans at 37-40 million (9-11). The run with 1.73 waited almost four
times as long for the host's CPUs. The first publish of a night was the slowest second in two of them. These runs
alternated with isolation off, not with the baseline.

## What failed

- Confining bulk threads to 12 cores changed nothing beyond the noise. Confining all others to the remaining 12 too raised
  the log write's p99 by half or more.
- Pinning each log node to a core saved 0.1 ms of the median commit, and nothing of its p99.
- Appends every 200, 300, 600 or 1,000 µs gave the same p99.
- A budget that kept its value while there was no bulk work reached 300 threads, and took a second to fall when scans began. It now restarts at 2.
- Wrong guess: stalls of 100-1,000 ms in one window of eight were taken for a product defect. They came in 5 s steps,
  half a minute after the experiment had copied its executable, and not in nights: probably the kernel's writeback.

## What is left

A fixed disk share of 1 gave nearly three times the scans of the controller at about the same ratio. The controller cuts
the budget after stalls that the budget did not cause, and one number serves both CPU and disk, so a load's CPU phase
raises the disk share for the next phase. `latency-tail.md` tests separate budgets.

At 100,000 transactions/s (10 million rows, 1,024 connections, 6 s) the rate was sustained with p99 of 18-26 ms: the 7 SQL
loops were saturated at 71 µs a transaction, and the client took 7.4 cores.

## A floor for repair

Beside four writers, an emptied page server with 10 MB in 30 shards sometimes took 25 s instead of 0.4 s to recover, or
did not recover in 120 s. It did not recur on a quiet machine, where the budget stayed large. It recurred at once with
`latency_target_percent=100` and three seconds of writes beforehand, which put the budget at its minimum. There were
three causes:

- The weights applied only to CPU time. On the disk, repair's two threads waited in one queue with every compaction
  thread of the machine.
- The floor of 16 MiB/s holds only for requests of 256 KiB. At the smallest share the whole machine gets about 60 requests
  a second, and the copy of one small file takes about seven. Starved compaction leaves many small files.
- The controller split shards during their repair, and the children started their copies again.

Repair now has a queue of its own with at least a quarter of the disk, and at least one thread. A split waits for the
repair of its shard, unless the shard reaches twice `maximum_shard_bytes`.

A fourth cause appeared afterwards: the source read each file with a buffer of a whole part, so a file of 8 KiB reserved two
turns of 256 KiB. At the minimum budget, on a machine busy with other work, recovery took more than 40 s before these
changes, 11.6 s with the floor, and 3.4 s with reads of the file's own size. Each figure is one run.
