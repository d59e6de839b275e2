# The night after the release

## Problem

Since the release, 3262d73, the transaction path has gained a flush mark in the log, reads confirmed by a quorum, a cluster
id in each request, detachable sections, memory accounts, privilege checks and node authentication. Each had been timed
only on a saturated machine. The first comparison on a quiet one failed; the second shows a small loss.

## The first comparison

One otherwise idle virtual machine with 32 AMD EPYC cores, on a shared host. Both commits were built with `make build`, and
alternated, the release first, with nothing shortened:

    python bench/run_night.py DIRECTORY --table-rows 20000000

The release's figures are at the end. All three runs of 995e175 ended with a segmentation fault of the
benchmark's process after the second idle period, so they have no latencies, load rates or scan rates. What remains:

| | 3262d73 | 995e175 |
| --- | --- | --- |
| Exit code | 0, 0, 0 | 1, 1, 1 |
| Wall time, s | 300, 277, 253 | 283, 299, 288, without the final check |
| CPU time of the virtual machine over its wall time, measured by the host | 14.3, 14.1, 14.3 | 15.6, 15.3, 15.2 |
| Time that its CPUs waited for the host's, s | 4, 6, 3 | 39, 18, 3 |
| Transactions/s in the last progress lines | | 29,800-30,200 |
| Cores while idle: primary; log nodes; page servers | 3.8; 1.3; 2.6 | |


## The crash

The final check runs each refresh again, and expects its first publish. Such a rerun now compares the digests of the
input, which the loaders read. A load of 16 or more tasks chooses its loaders by the name of its first table, but a rerun
binds no table. So `sidedb load --on-workers` crashed on any rerun of 16 or more files, or of about 4 GiB; no data was affected.

Nights of 50,000, 1 million and 3 million rows did not crash, nor did the tests of labels, which used at most two files. The
first guesses were the number of nodes and the end of the client's threads. `test_load_labels.py` now reruns 40 files.

## The second comparison

3262d73 against 53a2ecf, by the same method, but with 10 million rows, two refreshes and idle periods of 12 s. All six runs
passed. `earlier-benchmarks.md` has the main figures; these are the others, as ranges of three runs.

| | 3262d73 | 53a2ecf |
| --- | --- | --- |
| p50, ms: first idle period; loaded; second idle period | 1.55-1.58; 1.68-1.77; 1.47-1.53 | 1.74-1.77; 1.88-1.94; 1.61-1.65 |
| Commit p50 in the first idle period, ms | 1.18-1.22 | 1.31 |
| p99 of the first idle period, ms | 2.90-3.14 | 3.23-3.34 |
| Cores while idle: primary; log nodes; page servers | 3.82-3.89; 1.27-1.31; 2.42-2.65 | 4.02-4.09; 1.33-1.36; 2.49-2.66 |
| Cores of the scan workers while loaded | 1.00-1.09 | 1.18-1.34 |

Idle p99 (the lower of the two periods), ratio, refresh rate and scan rate have medians within the release's range, the ratio only
because of the release's stalled run. The median latency, the primary's and log nodes' CPU and the scan workers' CPU are outside it.

The loss is not removed. Confirmed reads explain about 0.07 ms of the median's 0.15-0.2 ms and none of the CPU
(`read-confirmation.md`). The commit itself is about 0.1 ms slower; the log's flush mark is an unverified suspect. No change
was measured by itself apart from confirmed reads.

The release stalled in three of its six nights, with a worst 10 s of 61, 348 and 1,208 ms, and the new code reached 27 ms in one
of three. One stall also fell in an idle period. The cause is unknown: the host's CPUs were not short, and its disk was not observed.

## CPU per transaction on a saturated machine

Three clusters ran at the same time, each with 4 page servers, 500,000 rows and the night's client at 8,000 transactions/s,
at a load average of 190-250. The figures are ranges of four periods of about 9 s, in µs from each process's CPU clock.

| | Primary | Log nodes | Page servers |
| --- | --- | --- | --- |
| 3262d73 | 103-116 | 43-53 | 66-86 |
| fd08321 | 109-125 | 46-53 | 74-87 |
| fd08321 with `disable_read_confirmation=1` | 111-124 | 47-59 | 67-86 |

The primary's mean is 6% higher, and the ranges overlap. An earlier pair of single periods at 10,000/s, which were not
simultaneous, had 17% more on the primary and 11% more on the log nodes. In their profiles two thirds of the primary's
increase was in the kernel, mostly context switches, and no function of SideDB accounted for more than 0.5% of the total.

A first attempt summed the CPU time of the living threads, and gave 43-80 µs for the new primary. A SQL loop moves to a new
thread whenever a section is detached, which preemption alone can cause. `measure_capacity.py` had the same error.

## Figures of the release and of 53a2ecf

These stood in the manual until the row blocks, shared merges, distributed queries and per-resource budgets replaced them.

### The release

One virtual machine with 32 AMD EPYC cores, 128 GiB and one disk of about 1.3 GB/s runs all roles and the clients, with
`run_night.py --table-rows 20000000`: 30,000 transactions/s, 40 analysts and three refreshes. The three runs are of the
release, commit 3262d73; the next section compares it with 53a2ecf. The last column has three runs of the earlier commit
752b9bd with `--set disable_isolation=1`. No run had a wrong answer, a failed transaction or a failed query.

| | Run 1 | Run 2 | Run 3 | Isolation off |
| --- | --- | --- | --- | --- |
| **Transaction p99, loaded over idle** | **1.28** | **1.66** | **1.77** | 2,900-3,700 |
| Transaction p99, idle / loaded, ms | 3.51 / 4.48 | 2.86 / 4.76 | 2.63 / 4.67 | 3.1-3.9 / 9,700-14,700 |
| Commit p99, loaded over idle | 1.04 | 1.50 | 1.86 | 7.2-10.8 |
| Commit p99, idle / loaded, ms | 2.88 / 3.01 | 2.05 / 3.07 | 1.86 / 3.46 | 2.2-3.0 / 18-28 |
| Loaded p99.9 / maximum, ms | 48 / 115 | 320 / 403 | 7.9 / 17 | |
| p99 of the worst 10 s, ms | 61 | 348 | 5.9 | 9,800-14,900 |
| p99 of the second around each publish, ms | 7.5, 4.7, 5.2 | 6.0, 5.8, 4.4 | 5.6, 5.7, 4.6 | |
| Transactions/s while loaded | 30,009 | 30,015 | 30,007 | 19,300-22,700 |
| Refresh, rows/s | 228,000 | 236,000 | 307,000 | 669,000-740,000 |
| Scans, million rows/s | 25 | 25 | 30 | 210-247 |
| Slowest query, s | 79 | 55 | 60 | 8.2-8.5 |
| Initial load, without transactions, million rows/s | 3.5 | 3.7 | 3.6 | 2.9-3.2 |
| Stored bytes per row, before / after | 101 / 115 | 101 / 114 | 101 / 114 | |

Page caches held 22% of the data, and 37-49% of the transactions read from a page server. While loaded, the primary used
4.1-4.2 cores, the log nodes 1.3-1.4, the page servers 5.1-5.6, the loaders 0.7-0.8 and the scan workers 0.9-1.0.

The promised ratio of 2 holds over the loaded period, and the goal of 1.25 is missed. The limit is the one disk, which the
three logs share with all page servers: bulk work gets about a third of its unisolated refresh rate and an eighth of its scan
rate. The stalls in the worst 10 s of runs 1 and 2 have no known cause. Run 1 also had one without any bulk work: its first
idle period had a p99 of 392 ms.

### 53a2ecf beside the release

The same machine, with `run_night.py --table-rows 10000000 --refreshes 2 --idle-seconds 12`. The commits alternated. No run
had a wrong answer, a failed transaction or a failed query.

| Three runs each | 53a2ecf | 3262d73 |
| --- | --- | --- |
| **Transaction p99, loaded over idle** | **1.60, 1.56, 1.52** | 312, 1.43, 1.43 |
| Transaction p99, idle, ms | 2.90, 2.90, 2.90 | 2.96, 2.59, 2.64 |
| Transaction p99, loaded, ms | 4.64, 4.54, 4.41 | 921, 3.71, 3.78 |
| Commit p99, idle, ms | 2.05, 2.11, 2.05 | 2.11, 1.79, 1.92 |
| Commit p99, loaded, ms | 3.14, 3.26, 3.01 | 4.86, 2.69, 2.75 |
| p99 of the worst 10 s, ms | 27, 6.1, 6.8 | 1,208, 4.1, 4.1 |
| Refresh, thousand rows/s | 183, 294, 218 | 173, 219, 205 |
| Scans, million rows/s | 33, 30, 32 | 30, 35, 35 |
| Initial load, million rows/s | 3.2, 3.6, 3.5 | 3.3, 3.7, 3.5 |
| The primary's CPU per transaction while idle, µs | 136, 135, 134 | 130, 128, 127 |

53a2ecf needs 5% more CPU on the primary. Its loaded p99 is about 0.8 ms above that of the release's two runs without a stall.

### 50 million rows

The same night with the primary on 8 cores. A third run, on a more contended host, was stopped after 600 s in its final check and
has no figures.

| | Run 1 | Run 2 |
| --- | --- | --- |
| **Transaction p99, loaded over idle** | **1.70** | **1.59** |
| Transaction p99, idle / loaded / worst 10 s, ms | 3.28 / 5.56 / 8.6 | 3.14 / 4.99 / 6.1 |
| Commit p99, loaded over idle | 1.70 | 1.62 |
| p99 of the second around each publish, ms | 7.0, 6.6, 6.6 | 6.7, 5.8, 7.4 |
| Refresh, rows/s; scans, million rows/s | 280,000; 40 | 224,000; 42 |

### Other conditions

One run each on the same kind of machine, with 20 million rows, one refresh, idle periods of 14 s and the primary on 8 cores.

| Option of `run_night.py` | Transaction p99, idle / loaded, ms | Ratio | Commit ratio |
| --- | --- | --- | --- |
| `--loaders 320 --analysts 80` | 3.00 / 4.34 | 1.45 | 1.47 |
| `--kill-page-server`; full redundancy after 24 s | 2.63 / 3.96 | 1.51 | 1.53 |
| `--interactive` | Stopped unfinished after 400 s | | |
| `--pin-snapshot` | Not measured | | |
