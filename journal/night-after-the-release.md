# The night after the release

## Problem

Since the release, 3262d73, the transaction path has gained a flush mark in the log, reads confirmed by a quorum, a cluster
id in each request, detachable sections, memory accounts, privilege checks and node authentication. Each had been timed
only on a saturated machine. The first comparison on a quiet one failed; the second shows a small loss.

## The first comparison

One otherwise idle virtual machine with 32 AMD EPYC cores, on a shared host. Both commits were built with `make build`, and
alternated, the release first, with nothing shortened:

    python bench/run_night.py DIRECTORY --table-rows 20000000

The release's figures are in `docs/benchmarks.md`. All three runs of 995e175 ended with a segmentation fault of the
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
passed. `docs/benchmarks.md` has the main figures; these are the others, as ranges of three runs.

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
