# Where the night's time goes on many machines

**These runs are of 405b6710,** on 2027-01-10, one at each size. Later code has [another scheduler](bulk-scheduling.md), and has not been measured this way. The machines were shared virtual ones, with
tunnelled networks that take CPU time from the guests. Host counters were read every second and node metrics every 2-4 s, so a finish can be recorded that much too late.

| | Test scale | Real size |
| --- | --- | --- |
| Rows: table; one refresh | 600 million; 120 million, run twice | 6 billion; 1.2 billion |
| Machines | 28, with 12 page servers of 4 cores, and 80 worker cores on 10 hosts | 156, with 110 page servers of 2 cores, and 160 worker cores on 40 hosts |
| Bookings/s, beside 40 analysts | 30,000 | 12,000, because the primary could not serve 30,000 |
| **Duration of a refresh** | **90 s and 81 s**, or 35 s alone | **324 s** |
| **The limit** | **20 s**, or 10 s alone | **121 s** |
| The limit's count | 807 core-seconds of loader work, divided by half of the worker cores | 9,700 core-seconds, divided likewise |
| The network alone would need | 5 s for 35 GB | 27 s for 565 GB |
| Map phase: half, 90% and all of the hosts done | 18, 33 and 62 s; then 14, 18 and 25 s | 88, 127 and 190 s |
| Its long tail | 29 s; 7 s | 63 s |
| Worker hosts' time up to the 90% | 22% loaders, 40% scans, 10% network and kernel, 6% stolen, 22% idle | 28% loaders, 27% scans, 10% network and kernel, 10% stolen, 25% idle |
| Their disks were busy | 6% | 6% |
| Build phase: half, 90% and all | 28 s for all; then 56 s for all | 116, 134 and 134 s |
| Worker hosts' time up to the 90% | 15% and 8% loaders, 28% and 23% scans, 16% and 11% network and kernel, 7% and 10% stolen, 34% and 48% idle | 18% loaders, 38% scans, 17% network and kernel, 12% stolen, 14% idle |
| Page servers meanwhile | 46% and 52% idle, disks 20% busy | 57% idle, disks 8% busy |
| Loaders' task threads without work | 87-93% of the time | 53% |
| Seal and publish | 1.6 s and 2.6 s | 3.5 s |
| Scanned rows/s | 0.86 billion, against a limit of 1.4 billion at 29 ns per row | 0.70 billion during the refresh |
| A query: typical; slowest | 28 s on average; 76 s | A median of 99 s; 576 s |
| A booking's median and p99, ms | Idle 14 and 32, loaded 16 and 47: a ratio of 1.46 | Idle 23 and 110, in the map 20 and 97, in the build 174 and 15,700 |
| The slowest 1% waited for | Page reads 18 ms, the log 8 ms, the client's queue 2 ms | The client's queue |
| The p99 of a relay without work | 24 ms | 42 ms |
| Answers | Each was checked, and was right | Only 34 totals were checked |

The limits take the present CPU cost of a row as given.

## Why the last were last

In the map phase each host has the same amount of input, which no other host can read. The last one at test scale lost 14% of its CPU to other guests, and its scans got twice as much of the remainder as
its loaders. At real size the last four lost 15-42%, where four fast ones lost 3-7%. Worker hosts have no budget for bulk work, so the kernel divides their cores by runnable threads, of which scans have more.

The build phase has no tail, because everything waits together. A task keeps its slot while it fetches, sorts, builds and uploads to every replica. One slow sample can cut a page server's network limit to
8 MB/s, and then all uploads queue behind that server. That floor was reached in a third of the seconds of the slower build, and in most samples at real size. Even without bookings or analysts, worker hosts
were 64% idle; that wait is not traced.

## What follows

The disks never limit, and the machines mostly wait. So the next work changes their coordination, and not the cost of a row:

1. Bulk work must yield to a backlog. At real size the primary's host lost half of its CPU for 35 s, and the load went on at 1-4 GB/s while bookings queued for 16 s. That breaks the fifth promise.
2. A build task should overlap its steps, and one slow server must not hold every slot.
3. A host that is behind in the map should put its loaders before its scans.
4. The primary served only 20,000-26,000 bookings/s with 110 page servers. Its packets have not been counted by kind.
