# Shared scans

Workers have since taken over the sharing of passes, and `column-cache.md` replaces the eviction described here.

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

## The reference shape: cached keys first

With 12 page servers and 40 workers the design above failed. A night of 8 million rows on one 8-core machine read 82 GB, row
misses and compaction included, for 1.7 billion scanned rows, and 40 wide scans read 13 times the bytes of one. Three causes:

- A scan joined another's position once, at its start. Once it had fallen out of the cached window it never came back, and
  its own reads evicted the window of the others.
- Columns of segments that a compaction had replaced kept their high priority, and left wide columns a sixteenth of the cache.
- Requests that waited for a stripe occupied the two scan threads, so cached queries waited for the disk too.

The first two were found by reading the code; their shares were not measured apart.

The mix's columns take 42 bytes a row, and 50-59 after refreshes, while scans get about 38. So they do not fit. Disk bytes
per scanned row right after a refresh, computed and not built:

| Option | Bytes | Other cost |
| --- | --- | --- |
| A stable cached subset, no sharing | 13 | |
| One file per column | 3.7 | 27 reads per row miss |
| A second, columnar copy of the narrow columns; the wide ones cached | 2.5 | 119 stored bytes per row, and a fifth more writes |
| Passes that N scans share | 13 / N | None |

Only sharing improves with the number of analysts, so the format stayed. The option that was dismissed above was the right
one, and it needs no state on the server: each request lists the scan's unread ranges. The server returns a cached part of
them if it finds one. The cache evicts in insertion order, so that part is one window behind the current disk position, and
a scan that has consumed it is at that position. Only one batch per server reads the disk; the others wait without a
thread and then look again. A slower disk therefore gathers more scans into each pass.

| `bench/measure_scans.py`, 8 million rows | Before | After |
| --- | --- | --- |
| 40 wide scans, over the disk bytes of one | 13.0 | 2.2, 2.8, 2.9, 3.0, 3.3 |
| 40 analysts after a refresh, starting with partly filled caches: disk bytes per row | 2.9 | 1.4, 1.5 |
| The same with warm caches | Not measured | 0.8, 0.9 |

In one night of that size, with a latency target that let bulk work run freely, scans read 5.0 GB for 1.4 billion rows: 3.5
bytes a row, including the first fill and a pass after each refresh and compaction. That was about a third of the page
servers' reads; the rest were row misses, publish probes, verification of uploads and compaction.

Scans can still drift apart when the CPU limits them and not the disk. Pausing the disk pass while others read the oldest
cached entries would bound that, but would also delay a single scan. It was not built. Nor was filling the cache from
compaction output, which would save one pass per compaction.

**Wrong guess.** A build seemed to halve the throughput of 40 analysts and to triple their disk bytes. The cause was the
benchmark's client, whose 40 Python threads compared answers between queries and contended for the interpreter lock.

Index pages have high priority in the page cache, and scans leave room for them, up to a third of the cache. Table pages
keep 1/32. Pages stay at 16 KiB: `scan-cpu.md` shows that per-chunk costs, which 8 KiB would double, are a tenth of a scan.

## Selective scans

`SELECT * ... WHERE customer_id = 4242` on 2 million rows took 388-508 ms: stripe statistics exclude nothing on a scattered
column, so every column was read and sent. Page servers now test the bounds on the cells of cached columns and skip pages
without a match. It takes 400 ms cold and then 38-59 ms. A stripe whose first two pages both match is not tested further,
which keeps unselective filters cheap. Secondary indexes are still not used.

Page servers now filter single rows instead (`scan-cpu.md`), and read only the pages of sparse matches.

## A slow disk

When isolation paces the disk, a batch waits for seconds. Three flaws then showed, found by reading the code:

- A waiting request looked at the cache again only when its turn came, by which time its keys could be evicted.
- It kept one of its scan's few requests in flight, while the cached keys of other servers passed. After a second the client
  also repeated it on the other replica, which read its own disk.
- The leading scan evicted what the others had yet to read.

Now all waiting requests look after every read, and a request that has waited for 250 ms is deferred: its scan asks the other
servers, and keeps its position in the queue. A read is delayed by one read time per scan that is behind on its columns, divided by
the waiting scans, for at most 2 s. That is the share of the disk that those scans would take if they were left behind.

40 analysts on 6 million refreshed rows, 6 cores, one run each. In the slow case each read slept, for 10 MB/s per server.

| | Slow disk, two rounds: seconds | Disk bytes per row | Fast disk, three rounds: disk bytes per row | 40 wide scans over one |
| --- | --- | --- | --- | --- |
| Before | 70.4 | 2.02 | 1.17 | 1.13 |
| Looking after every read | 65.3 | 1.84 | | 1.18 |
| And deferring | 58.4 | 1.74 | 1.17 | 1.69 |
| **And delaying reads** | 53.6 | 1.82 | 1.14 | 1.22 |
| With four times the delay | | | 1.10 | 1.02 |

**Wrong guess:** that drifting scans caused most reads on a fast disk. There only a sixth of the analysts run query 5 at any
time, and they already share their passes. The fast runs took 23 s before and 27-29 s after, with proportionally more CPU; an
earlier pair gave equal rates, so that is probably the host.

Index pages of compacted segments kept their high priority, and their room, for good. They are now removed: after the index
compaction of a night of 8 million rows, scans had 41 cache bytes per row instead of 36. That night had completed 202 queries
instead of 139 when scans had read 618 bytes per row (one run each, with all changes of this section).

Filling the cache from uploads and compactions was not built. Query 5 does not fit, so a pass over the new segments happens
anyway, and it caches the narrow columns on its way.

## Passes on the workers

Once each worker scans only its own keys (`scan-units.md`), all 40 analysts' requests for a key come from one worker. So
the workers align their scans themselves, which also shares the network, and the page servers' choice of cached keys, their
deferrals and their delayed reads were removed. The goal: a fifth of the 3.9 bytes that page servers sent per scanned row.

The narrow columns of the mix take about 18 bytes a row, and 25 with two unmerged refreshes; the caches hold 11. That
leaves 2.3 bytes per scanned row, so a chunk must also serve several scans.

| Option | Verdict |
| --- | --- |
| A logical copy of a key range at one LSN, and the changes since | Reasoned only. The worker would need all keys, and a refresh would invalidate everything |
| One request for the selection, and others for missing chunks | Reasoned only. Two round trips, and a compaction between them needs a retry |
| One request for several LSNs | Reasoned only. It would also share the memtable's rows, but every row would need an interval of LSNs |
| One cursor that all scans follow | Reasoned only. The slowest reader sets the pace |
| **Each scan requests at its own LSN, and lists the chunks that the worker has; scans that can, request the same keys together** | Built. The server still selects the rows, so sharing cannot change an answer |

40 analysts on 10 million rows with two unmerged refreshes, caches of 11 bytes a row, no bookings, on a 32-core machine
that others were using. Without steps, a scan still finds the chunks that happen to be in another's queue.

| Received bytes per scanned row | With steps | Without |
| --- | --- | --- |
| 8 workers, a quiet minute, 8 s after 7 s of warm-up | 0.45 | 2.02 |
| The same with a load average of 90 | 0.88 | 2.27 |
| The same, quiet, in the first seconds, while the analysts were still in step | 1.02 | 0.80 |
| 40 workers, busy machine, two runs | 0.79, 1.05 | Not measured |

The windows are short, so the mix in each differs. In the first row, steps also cut the CPU from 39 to 30 ns a row, and
the analysts scanned 511 million rows a second instead of 361. By computation, about 0.2 of those bytes are the bitmaps of superseded rows. Sending them by identity was not built: they change with
every flush and publish, so only the members of one step could share them.

**Decoded columns are not shared,** although a chunk's checksum is verified only once. Unpacking and widening are about 6% of
the profile; the rest of decoding depends on each scan's selection and filters. A shared array would take 8 bytes a value
instead of 1 to 3, and would have to come from memory instead of the first-level cache. This was reasoned, not built.

**What failed.** The first booking night with distributed queries scanned a third as much as the release. Two causes
were in this code, both found by reading it and by a profile of 40 workers:

- A thread that waited for a batch woke every 20 ms to look for a cancellation. There are 1,600 such threads.
- A request moved to the other replica if its server seemed four times slower, or after 1 s. Paced servers do seem so, and
  the other replica then read its own disk. The first rule is gone, and the second waits 5 s.

A later night of 10 million rows, with 12,000 bookings a second and almost no pacing, received 1.24 bytes per row during
ten seconds of refreshes: a third of the release's, not a fifth. The workers spent 66 ns a row and the page servers' scan
threads about 20, on a busy machine. That profile is flat. Each worker has only 250,000 rows at that size, so the fixed costs
of a fragment lead it: wake-ups, query 4's hash table, and the exchange of query 3's groups.
