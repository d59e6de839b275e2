# Why refreshes stayed at 283,000 rows/s

With the limits of 0.3.0 [fixed at 12 cores and 800 MB/s](night-roofline.md), refreshes were no faster than under its governor, and all bulk work together used
under 6 cores. The guess was that each node's duty cycle stalled the pipeline from loaders to page servers.

**Method.** `bench/trace_night.py` adds up each thread's CPU time and run-queue wait by load phase. The nights had 20 million rows, 30,000 transactions/s and
two refreshes, on two 32-core machines that ran nothing else. The servers were those of a3b7a83 with
`bench/experiments/fixed_duty_cycle_limits.patch`. Each row is one run, and none had a wrong answer.

| CPU limit | Cores allowed | Disk, MB/s | Other changes | Refresh, thousand rows/s | Map / build, s | Loaders in the map phase: cores run / waiting | Scans, million rows/s | Loaded p99, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The governor | 14 | The governor | Three refreshes | 289 | 5.8 / 7.1 | 2.1 / 5.6 | 30 | 4.5 | 0.02 |
| 12 | 14 | 800 | | 275 | 7.4 / 6.4 | 1.9 / 9.3 | 60 | 415 | 0.22 |
| None | 14 | 800 | | 342 | 5.5 / 5.2 | 2.0 / 9.6 | 50 | 261 | 0.27 |
| None | 14 | 450 | | 281 | 5.8 / 7.6 | 2.0 / 9.5 | 43 | 28 | 0.42 |
| 12 | 32 | 800 | | 429 | 4.6 / 3.8 | 3.7 / 13.2 | 45 | 109 | 0.14 |
| 12 | 22 | 600 | A request costs 16 KiB instead of 64; no scrubbing | 396 | 5.4 / 3.9 | 3.0 / 10.8 | 67 | 6.5 | 0.14 |
| 12 | 22 | 660 | Those, and requests of 96 KiB | 261 | 7.1 / 7.1 | 2.2 / 11.9 | 50 | 17 | 0.43 |
| 12 | 32 | 800 | 16 KiB, no scrubbing, **no analysts** | **979** | 1.7 / 1.8 | 7.1 / 5.8 | | 118 | 0.02 |

The first row is the release's night under the corrected benchmark: a ratio of 1.53 over an idle p99 of 2.97, a slowest query of 46 s, and 104,000 rows/s with merges.

## The cause

**The guess was wrong.** Removing the duty cycles left the loaders at 2 cores, and without analysts the same duty cycles allowed 979,000 rows/s.

1. **The CPU limit never applied.** Bulk threads were confined to 14 cores. Linux treats a core that runs only idle-priority threads as idle, so it wakes
   transactions there too, and bulk work got 7-8 cores of the 14. That was less than the limit.
2. **So the kernel divided the cores, by thread.** In the map phase, 30-90 scan threads and about 10 loader threads waited for a core. Loads had a budget of
   6 cores and got 2.
3. **A duty cycle is computed from the demand, which included that wait.** A class whose threads queued for a core therefore looked as if it used its budget.
   On all 32 cores, loads still got only 3.4 of their 5.9.
4. **The build phase waited for the disk,** with 7-24 threads. It had half of the disk's budget, and the scans' small reads were charged 64 KiB extra each.

## Backlogs

Every run at 800 MB/s had a backlog, with a p99 above 100 ms. In the two whose worst seconds were printed, it came during the merges: synchronous writes of a separate
process then took up to 95 ms too, so the disk stalled. Commits of 10 ms are enough, since 256 connections then carry under 30,000 transactions/s. The primary saw
only 8-11 ms of the slowest transactions' 130-480; the rest passed in the client's queue. Whether writes or the discards of deleted files stall the disk was not traced.
