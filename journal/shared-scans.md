# Shared scans

**Problem.** An early booking night of 20 million rows read 830 MB/s from disk to scan 10 million rows a second. A stripe
is read whole (89 bytes a row) for any column that is not cached. The goal: 40 concurrent scans read at most 3 times the
disk bytes of one. The roofline is 1.

All figures: 5 million rows on one 8-core AMD EPYC virtual machine, 3 page servers with caches of a quarter of their data,
10 scan workers. The *wide query* reads 8 text and uuid columns, 68 bytes a row; the scan caches hold 41.

## What was wrong

- Each scan started at a random shard, and two misses of one stripe read it twice.
- A miss cached only the requested columns, so after a compaction the six queries read the table six times.
- The replica was chosen by `shard id % 2`. The three servers spent 3.3, 0.8 and 1.9 CPU-seconds on the same scans, and
  the busiest one's share did not fit into its cache.

## Options

| Option | Result |
| --- | --- |
| A cache of chunks on each worker | Reasoned only. Every worker scans the whole table, and a tenth of it over 40 workers is 0.24 bytes a row each, against 8 that a query reads: 3% hits |
| The server picks each scan's next range by what is cached | Reasoned only. It needs every scan's unread ranges on the server |
| **A mutex per stripe read; prefetching of recently used narrow columns; joining another scan's position** | Built together. 40 wide queries after the mix: 1,406 disk bytes a row before, 455-936 after |
| Greedy choice of the least loaded replica | Failed: 3, 2 and 1 of six shards, no better than before |
| **Bipartite matching of shards to servers** | 1.4, 1.3 and 1.3 CPU-seconds. 40 wide queries: 313-414 bytes a row. The mix with 12 analysts: from 5.5 to 2.5 |

A position means something only within one server, so a scan takes one batch from each server in turn, and every server
has its own cycle of shards. The position comes back with the first batch, which saves a round trip.

## Result

Disk bytes per table row for 40 concurrent queries. One scan reads 89.

| Case | Before | After |
| --- | --- | --- |
| Wide query, caches otherwise empty | 443, 406, 413 | 168, 110, 151 |
| Query 5, cold and then again | 201, 141 | 89, 0 |
| Wide query, while the mix's narrow columns hold half of the caches | 1,406 | 313, 341, 414 |

**The last case misses the goal,** at 3.5 to 4.6 times. Scans that start together drift apart, because the CPU limits them
and not the disk, and only a third of their columns' bytes fit into the rest of the cache. Delaying the leading scan would
bound the drift, but would tie a cheap query to a costly one on the same columns. It was not built.

In the booking night at a quarter scale, all disk reads of the page servers, which include transactions and compaction,
fell from 44 to 17 bytes per scanned row (one run each; the second also has a faster transaction path).

## Selective scans

`SELECT * ... WHERE customer_id = 4242` on 2 million rows took 388-508 ms: stripe statistics exclude nothing on a scattered
column, so every column was read and sent. Page servers now test the bounds on the cells of cached columns and skip pages
without a match. It takes 400 ms cold and then 38-59 ms. A stripe whose first two pages both match is not tested further,
which keeps unselective filters cheap. Secondary indexes are still not used.
