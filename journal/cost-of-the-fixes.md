# What the fixes of 0.3.0 cost

Release 0.2.0 (439e76b) and commit 49cb4df alternated on a new virtual machine with 32 AMD EPYC cores that ran nothing else, with
`run_night.py --table-rows 10000000 --idle-seconds 15`. Each cell has the three runs in their order. No run had a wrong answer, a failed
transaction or a failed query, and compaction ended in all.

| | 0.2.0, pipelined | 49cb4df, pipelined | 0.2.0, interactive | 49cb4df, interactive |
| --- | --- | --- | --- | --- |
| Transaction p99 ratio | 183, 1.36, 1.50 | 1.58, 1.63, 1.38 | 6.95, 1.49, 1.92 | 1.62, 1.67, 1.93 |
| The same until the last publish | 199, 1.38, 1.47 | 1.90, 1.76, 1.44 | 9.35, 1.58, 1.94 | 1.72, 1.99, 2.22 |
| Commit p99 ratio | 4.11, 1.22, 1.49 | 1.31, 1.52, 1.34 | 1.38, 1.31, 1.31 | 1.33, 1.36, 1.76 |
| Idle p99, ms | 3.1, 2.9, 2.6 | 2.7, 2.7, 2.9 | 6.5, 6.6, 6.2 | 8.2, 8.1, 7.2 |
| Loaded p99, ms | 562, 3.9, 3.9 | 4.2, 4.5, 4.0 | 45, 9.9, 11.8 | 13.3, 13.6, 13.9 |
| Refresh, thousand rows/s | 216, 286, 302 | 223, 303, 258 | 212, 129, 130 | 147, 145, 85 |
| Scans, million rows/s | 31, 27, 36 | 12, 32, 21 | 15, 17, 24 | 36, 30, 28 |
| Stolen cores, loaded | 0.02, 0.01, 0.01 | 0.01, 0.03, 0.01 | 0.04, 0.09, 0.05 | 0.02, 0.04, 0.16 |

The one clear cost is that of [confirming each statement](bug-stale-read-under-row-lock.md): an interactive transaction's idle median
rose from 2.7-2.9 ms to 4.2-4.4 ms. The rates of scans vary too much between runs to show a difference. The first two runs followed
the builds, and probably met [the flush of their files](bug-night-stalls.md).

A second series alternated 0.2.0 with b58e327 in the same way, after a flush, with 20 million rows for the pipelined nights. The first
interactive night of 0.2.0 was stopped after 200 s. No finished run had a wrong answer, a failed transaction or a failed query.

| | 0.2.0, pipelined | b58e327, pipelined | 0.2.0, interactive | b58e327, interactive |
| --- | --- | --- | --- | --- |
| Transaction p99 ratio | 346, 1.41, 2.87 | 2.11, 2.18, 1.39 | 1.47, 1.66 | 1.87, 1.26, 3.07 |
| The same until the last publish | 352, 1.37, 3.55 | 2.62, 2.32, 1.33 | 1.63, 1.87 | 2.12, 1.34, 4.33 |
| Commit p99 ratio | 4.33, 1.31, 2.95 | 1.95, 2.05, 1.32 | 1.35, 1.39 | 1.34, 1.24, 1.50 |
| Idle p99, ms | 3.1, 2.9, 3.0 | 3.0, 3.2, 3.1 | 7.2, 6.2 | 8.3, 9.7, 9.4 |
| Loaded p99, ms | 1,088, 4.1, 8.7 | 6.4, 7.0, 4.4 | 10.6, 10.4 | 15.6, 12.3, 28.9 |
| Refresh, thousand rows/s | 173, 344, 207 | 303, 208, 306 | 185, 134 | 120, 134, 118 |
| Scans, million rows/s | 24, 14, 14 | 14, 25, 16 | 14, 18 | 31, 26, 12 |
| Most stolen cores in a period | 1.26, 0, 0 | 2.33, 0, 0.03 | 0.08, 0.03 | 0.03, 0.07, 0.34 |

Both builds broke the ratio of 2 in a pipelined night without stolen time, which led to [a tighter target](bug-tail-target-above-promise.md). The
first pipelined night of b58e327 had a backlog of 1.6 s in its first idle period, with 2.3 stolen cores and no bulk work.

A third series alternated 0.2.0 with 338de2e, which has that target. Each run was a pipelined night of 20 million rows and then an
interactive one. All finished, without a wrong answer, a failed transaction or a failed query. The nights' own figures of stolen time
were not kept; the last row is the host's count for both nights of a run.

| | 0.2.0, pipelined | 338de2e, pipelined | 0.2.0, interactive | 338de2e, interactive |
| --- | --- | --- | --- | --- |
| Transaction p99 ratio | 1.44, 1.32, 1.68 | 1.53, 1.49, 1.50 | 4.49, 245, 1.58 | 397, 1.64, 1.55 |
| The same until the last publish | 1.40, 1.39, 1.67 | 1.55, 1.51, 1.54 | 5.98, 242, 1.56 | 398, 1.62, 1.77 |
| Commit p99 ratio | 1.26, 1.15, 1.53 | 1.37, 1.35, 1.32 | 2.20, 3.54, 2.36 | 2.56, 1.48, 1.03 |
| Idle p99, ms | 3.2, 3.3, 2.8 | 3.0, 2.9, 3.1 | 6.8, 6.3, 6.2 | 10.4, 10.3, 8.9 |
| Loaded p99, ms | 4.6, 4.3, 4.7 | 4.7, 4.3, 4.6 | 31, 1,548, 9.7 | 4,125, 16.9, 13.8 |
| Refresh, thousand rows/s | 282, 380, 294 | 250, 356, 261 | 86, 75, 103 | 82, 95, 174 |
| Scans, million rows/s | 35, 22, 17 | 11, 32, 41 | 13, 17, 10 | 13, 20, 11 |
| Core-seconds withheld by the host | 155, 183, 20 | 349, 18, 6 | The same runs | The same runs |

The three interactive nights with a transaction ratio above 2 are those of the three runs on a contended host. That suggests that the
host is the cause, but does not prove it. An interactive transaction's idle median is 4.6-5.3 ms, against 2.8-3.2 ms (once 4.5) in 0.2.0.

A fourth series alternated 0.2.0 with 8a3893d, like the third. All runs finished, without a wrong answer, a failed transaction or a failed query.
[The benchmarks](earlier-benchmarks.md#the-night-on-one-machine) have more figures of 8a3893d.

| | 0.2.0, pipelined | 8a3893d, pipelined | 0.2.0, interactive | 8a3893d, interactive |
| --- | --- | --- | --- | --- |
| Transaction p99 ratio | 2.26, 1.70, 1.57 | 1.53, 1.47, 1.33 | 2,140, 1.90, 1.33 | 1.84, 118, 1.61 |
| Commit p99 ratio | 2.05, 1.54, 1.33 | 1.37, 1.24, 1.16 | 4.11, 1.77, 1.42 | 1.34, 1.95, 1.38 |
| Idle p99, ms | 3.1, 3.2, 3.3 | 3.2, 3.4, 3.7 | 7.4, 6.9, 6.9 | 9.0, 8.3, 8.6 |
| Loaded p99, ms | 7.1, 5.4, 5.2 | 4.9, 5.0, 4.9 | 15,797, 13.2, 9.3 | 16.5, 973, 13.9 |
| Refresh, thousand rows/s | 287, 279, 307 | 269, 320, 273 | 42, 99, 96 | 126, 75, 204 |
| Scans, million rows/s | 19, 21, 25 | 14, 37, 19 | 12, 11, 32 | 24, 18, 14 |
| Most stolen cores in a period | 0.48, 0.19, 0.06 | 0.08, 0, 0.04 | 0.40, 0.49, 0.04 | 0.07, 1.38, 0.02 |
