# The night after the release

## Problem

Since the release, 3262d73, the transaction path has gained a flush mark in the log, reads confirmed by a quorum, a cluster
id in each request, detachable sections, memory accounts, privilege checks and node authentication. Each had been timed
only on a saturated machine. Whether they cost speed together is still open: the first comparison failed, as follows.

## Three nights each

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

The new code appears to need about one core more, and longer for the same bulk work. That is a reason to measure again and
no result, because the runs did not cover the same phases. The loop monitor is one unverified suspect: for a second after
any long statement it wakes every 100 µs.

## The crash

The final check runs each refresh again, and expects its first publish. Such a rerun now compares the digests of the
input, which the loaders read. A load of 16 or more tasks chooses its loaders by the name of its first table, but a rerun
binds no table. So `sidedb load --on-workers` crashed on any rerun of 16 or more files, or of about 4 GiB; no data was affected.

Nights of 50,000, 1 million and 3 million rows did not crash, nor did the tests of labels, which used at most two files. The
first guesses were the number of nodes and the end of the client's threads. `test_load_labels.py` now reruns 40 files.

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
