# Some booking nights had stalls of hundreds of milliseconds

**Found by.** A model that repeated the default night of release 0.2.0. Two of three runs had p99 ratios of 24 and 104, with
commits of 225 and 360 ms.

**Method.** `run_night.py` now times a 4 KiB synchronous write every 10 ms in a separate process. The kernel's counters of
dirty and written pages were sampled beside it. The machine had 32 cores and one virtual disk; each night had 10 million rows.

**Cause.** The kernel flushed pages that other programs had dirtied. These machines keep dirty pages for 10 minutes
(`vm.dirty_expire_centisecs` is 60000), so the gigabytes of a build reach the disk during one of the following nights. The probe
stalls with the commits, and bulk work is not needed:

| Flushed in that second | Whose pages | Slowest probe write, ms | Transaction p99, ms | Slowest commit of the period, ms |
| --- | --- | --- | --- | --- |
| 185 MB | Earlier builds' and tests' | 16 | 52 | |
| 463 MB | The same | 26 | 86 | 42 |
| 1,230 MB, in two seconds | The same, by `sync` | 252 | 262 | 258 |
| 2,024 MB, in an idle period | A file written for this test | 276 | 400 | 303 |

The original runs left no such trace, so this cause is inferred for them. It fits a later series on a new machine, in which only the
first two of six nights of 0.2.0, directly after the builds, had ratios above 2 (183 and 7.0).

**Wrong guess.** The hypervisor's reclaiming of free memory. Its interrupts did not coincide with the stalls.

**Fix.** The benchmarks and the demo flush before they start, and the manual says where large files belong. No node can
pace another program's writes.

**All nights of commit a0c4f46**, before that flush was added. None had a wrong answer or a failed transaction.

| Night | p99 ratio | Commit ratio | Stolen cores, loaded | Remark |
| --- | --- | --- | --- | --- |
| Pipelined | 2.09 | 1.50 | 0.58 | The first two rows above |
| Pipelined | 1.64 | 1.29 | 0.64 | |
| `--setsid` | 4.14 | 2.43 | 0.64 | The third row above |
| `--interactive` | 1.58 | 1.43 | 0.44 | |
| Twice the loaders and analysts | Meaningless | 2.93 | 2.65 | 4.6 cores were stolen in the first idle period, and the second had the last row above |

**All nights of commit b58e327**, in a row, after that flush. None had a wrong answer, a failed transaction or a failed query, and
compaction ended in all. The host was shared. Stolen cores are the means of the first idle, the loaded and the second idle period.

| Night | p99 ratio | Commit ratio | Slowest loaded commit, ms | Stolen cores |
| --- | --- | --- | --- | --- |
| Pipelined | 0.98 | 0.93 | 15 | 0.78, 0.31, 0.87 |
| Pipelined | 1.37 | 1.28 | 17 | 0.59, 0.92, 0.31 |
| Pipelined | 1.42 | 1.28 | 43 | 0.68, 0.76, 0.71 |
| Pipelined | **2.18** | 1.85 | 61 | 0.69, 1.21, 0.22 |
| Pipelined | 0.85 | 0.76 | 70 | 2.62, 0.91, 2.01 |
| Pipelined | 1.67 | 1.46 | 18 | 0.99, 0.60, 0.44 |
| `--setsid` | **3.00** | **2.53** | 30 | 0.07, 0.73, 0.97 |
| `--pin-snapshot` | 1.61 | 1.41 | 12 | 1.05, 0.28, 0.28 |
| `--kill-page-server` | **21.9** | **2.18** | 88 | 0.93, 1.96, 1.70 |
| Twice the loaders and analysts | 1.47 | 1.24 | 22 | 0.66, 0.69, 0.75 |

No commit took hundreds of milliseconds any more. But these are not six clean nights, and the host distorts the ratios in both
directions: with 2.6 stolen cores the idle p99 was 9.3 ms, against 2.4 ms with none. The night with the killed server had a p99 of
2.6-5.8 ms in each second of the repair. Its backlog came 20 s later, when the host took 9 cores and bulk work was at its smallest disk share.

**Still open.** With a session for each node, transaction threads wait for cores even when none is stolen: Linux then shares the CPU
equally between the sessions, whatever the priorities of their threads. On 716800c such a night had a ratio of 3.20, with 0.67, 1.70 and 0.39 stolen
cores. Another, with 19 written to `/proc/PID/autogroup` of each loader and scan worker, had 1.20, but its stolen cores (2.08, 0.95, 1.07) flatter that.
Their loaded p99 was 9.7 and 5.8 ms. One pair of runs on such a host proves little, and the nodes do not write that file themselves.

A long backlog may also sustain itself; this is inferred from the code and from [one interactive night](cost-of-the-fixes.md) with a
ratio of 397, which was not traced. Transactions that wait for a connection of the client's pool are invisible to the primary. After about 7 s
it takes the latency of the saturated pool for the unloaded one, and lets bulk work add a quarter to it. That leaves transactions
80% of their capacity, so a higher arrival rate never drains the backlog. No fix was tried: the primary cannot tell this from a client that
has simply become busier, beside which a target that never grows would hold bulk work at its minimum for ever.
