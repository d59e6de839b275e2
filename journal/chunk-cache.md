# A cache of chunks on scan workers

**Problem.** The six queries receive 23.5 bytes per table row together, and between machines the page servers' network is
the scarce resource. The booking night allows all workers together a cache of a tenth of the table.

## Options

| Option | Verdict |
| --- | --- |
| Whole batches, by key range | Reasoned only. Any write in the range makes a batch stale |
| Chunks named by a hash of the segment's footer | Unsafe: two loads that differ only in values inside the minimum and maximum can have the same footer |
| Chunks named by a hash of their bytes | Reasoned only. The server chooses the range, so a request would list 8 bytes for every cached stripe column |
| **Chunks named by segment, column and stripe; a request lists one bitmap per segment and column** | Built. Segment ids start at a random number in each page server process |

The server still plans the batch and selects the rows, so a cached chunk cannot make an answer stale, and there is no
invalidation. It also still loads the columns, so the cache saves no disk reads. A full cache keeps what it has, because
least-recently-used eviction has no hits on a cyclic scan.

## Result

The six queries on 10 million rows, one worker, all on one machine. CPU is that of the worker and the page servers.

| `chunk_cache_bytes` | Stands for | Received MB | CPU ms |
| --- | --- | --- | --- |
| 0 | | 234.8 | 1,398, 1,276, 1,417 |
| 2.5 MB | A tenth of the table over 40 workers | 230.6 | 1,425 |
| 12.5 MB | Over 8 workers | 214.0 | 1,442 |
| 100 MB | On one worker | 83.7 | 1,385, 1,217, 1,289 |
| 400 MB | All columns that are sent | 2.5 | 1,144, 1,155, 1,098 |

Every worker scans the whole table, so the saving is the fraction that one worker holds: **1.8% at the reference shape.**
The cache is therefore off by default. It pays with few, large workers. Dividing each query among the workers by key range
would let their caches add up, but needs distributed execution.

## With keys assigned to workers

Distributed queries made the caches add up, so the cache is now on by default. Four things had to change.

- **Pages instead of stripes.** A worker's key range cuts a stripe of every run at both ends, and a small run's stripe spans
  many workers. A cut stripe was never cached. A request now lists ranges of pages.
- **Replacement.** Keeping whatever came first let one query's columns fill the cache. Each column of a segment now counts
  its scans, with a half-life of a minute, and replaces one that has clearly fewer. Without the margin, six queries in
  turn would replace each other's columns.
- **One analyst.** With that rule alone, query 2 on 600 million rows still received 7 bytes a row when it was repeated,
  because query 1's columns had more uses. A scan that runs alone now also replaces what has been idle since its previous
  run. Among many analysts that rule would approach least-recently-used order, so it does not apply there.
- **Compacted segments.** They kept their room for a minute, which is several refreshes. The page server now names the
  listed segments that it no longer has.

The cache also indexes, without owning them, the chunks in the queues of running scans. `shared-scans.md` has the result.
