# Disturbances beside the bookings

## The problem

Each way in which one client, query or load stopped the bookings had been fixed by itself, on a saturated machine. Nothing
showed that the bookings' p99 stays within twice its idle value beside each. `bench/measure_disturbances.py` now measures that;
its figures are in `earlier-benchmarks.md`.

## Measuring on a busy machine

At a load average of 100 the idle p99 moved between 6 and 228 ms, and ratios between 0.5 and 14 said nothing. A negative nice
value did not help, because Linux's automatic grouping divides the CPU among sessions first. With a greater weight for
the nodes' sessions and the data on tmpfs, the idle p99 was about 4 ms. The earlier ratios of 2.1 for the long script, 3.3 for
the sort and 5.2 for the range update then were 1.05, 0.96 and 0.88, with no change of the code.

Stalls were then found without a clock: in `perf` samples at 1 kHz, four or more consecutive ones of a thread that
transactions wait for.

## Spill files

A `DISTINCT` that spilled beyond 2 GiB gave the bookings a p99 of 647 ms, against 5.7 ms. DuckDB's writes are buffered, so they
reach the disk all at once, when the kernel or another program's `sync` decides.

| Option | Verdict |
| --- | --- |
| Direct I/O through `FileSystem` | Not built: blocks above 256 KiB have an unaligned header, and every spill would go to the disk, also on a machine without transactions |
| Pace all work of DuckDB's threads | Not built: it does not bound the dirty pages, and the scans that only compute had ratios of 0.9 to 1.7 |
| `sync_file_range` after each write, on the disk's schedule, while the disk has a budget | Chosen |

The p99 then was 11.0 ms against 4.5 with a memory limit of 1 GiB, and 6.4 ms in a smaller spill; one run each, on a disk that
other programs used too. The scan pays for it. At what was probably the minimum budget, it wrote 437 MB in 21 s. Spill files are also freed gradually
now, as segments are; that was not measured separately.

What a scan has spilled before the first transaction arrives is still written by the kernel at once. Reads of spill files
that have left the page cache are not paced.

## Huge pages of the buffer pool

The half second in which a million-row `COPY` writes its parts had a p99 of 17 ms. I suspected the insertion of its versions, or the page
servers' apply. The samples showed about 70 stalls of 4 to 10 ms on the log writer and the log nodes' append loops, all in the
kernel's clearing of a huge page. Log entries of 255 KiB come from the buffer pool, and the prefaulting thread covered only
mimalloc's arena. With the pool covered, one such stall was left.

## Not fixed

On a quiet machine, eight sorts that exhaust the primary's memory gave ratios of 1.94, 2.05 and 2.42, and a scan that exhausts its
worker's 1.60 to 1.97. Both touch gigabytes of fresh memory each second, and the primary's long runs of samples were mostly the clearing
of huge pages and `repeat()`. The cause of the bookings' delay was not traced. Candidates are the virtual machine's page faults, which
took 8 ms for a huge page, and the return of freed memory, which interrupts the process's other cores. The scan's ratio also
weakens the reason for not pacing DuckDB's threads.

100 concurrent loads into a table with `UNIQUE` took 12 to 19 s at a load average near 100. Once, on an overloaded machine, only 81
published in 60 s. In the same minutes a load of a million rows into such a table took more than 120 s even without other loads,
against 22 s in a later run; that was not traced.
A delay of other transactions in the first 0.6 s of the 100 loads also occurs without the
constraint, while their processes start.

`DROP INDEX CONCURRENTLY` never ended beside eight sessions whose transactions of 1 s always overlap, because it needs a moment
without any. It delays no booking meanwhile. The benchmark drops its index after those sessions have ended.
