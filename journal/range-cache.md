# Caching key ranges on the primary

## Problem

Every range read went to a page server. A sysbench transaction has four of 100 rows each, which took 1,000-1,180 µs of the page servers'
CPU, [changed threads twice](log-path-latency.md#where-sysbenchs-time-goes), and were four dependent round trips. Each listing of the
booking mix had one too.

## Design

`CachedRanges` holds blocks of up to 256 rows, each with the key range of which it has all rows.

| Decision | Reason |
| --- | --- |
| The cache lies below the recent versions, and changes only when one of them is dropped | A commit does no work for it. Reads merge as they did with a page server's rows, so the rules for durability and own writes stay |
| A block has one version of each row, and the LSN from which it is valid | Versions are dropped at least 50 ms after their commit, so only long snapshots miss. They ask a page server, as before |
| It stores the merged result of a read, not the page server's answer | That answer is at an unknown position between the base LSN and the snapshot |
| A result is refused if any later version of the map has been dropped | That is one comparison. Tracking each pending read's keys would help only reads that take over 50 ms |
| A publish forgets the map's ranges, and the maintenance loop frees them | Key filters cannot tell whether a load has a key in a range. Until the ranges are read again, they cost what they did without the cache |
| Each block has a mutex | Copying 100 rows takes several microseconds, too long for one mutex of a map |
| Only reads of up to 512 rows take part | A long scan's batches grow past that, so it displaces little |
| Up to a quarter of `cache_bytes`, which the row cache uses otherwise | No new setting |

Rejected without building: returning rows with their index entries. An index's shards are on other servers than its table's.

## Result

One run each on a machine at load 35-55, in which CPU times are about twice those of a quiet one.

| For one transaction | Before | After |
| --- | --- | --- |
| sysbench: range requests | 4.03 | 0.03, after 25,000 transactions |
| sysbench: µs of the page servers' range pool | 690-890 | 30 or less |
| Booking mix, 1 million rows: range requests | 0.09 | 0.02, after 70,000 transactions |

## Absent keys

An insert must know that its key is free. Above a table's greatest key the primary knows that, but keys such as `(district, order_id)` ascend
in many places at once, and each insert waited for a page server. Now a cached range also proves that a key is absent. When a page server has not had
a key, the primary reads on to the next four rows in the background. Random keys would gain nothing from that, so the reads spend a credit, which
each proven absence renews; without any, one miss in 64 starts a read.

In the order-entry mix, misses fell from 6.2 to 4.4 a transaction in the first 6 s, and from 5.0 to 3.0 in the next 5 s, although the second
cluster ran at a third of the rate. The rest are first reads of rows.

An empty result is not stored for a transaction that holds row locks. Otherwise the check of each new unique value would add a block.

## Review

A model that did not write the cache read it for stale results, and found none.

| Beside | Why the result is current |
| --- | --- |
| A load | The publish clears the blocks before any snapshot includes it, and a read that began earlier is refused by the base LSN or under the map's mutex |
| An index sweep | A block may keep an entry that the sweep has removed. Every reader checks an entry against its row |
| DDL, a failover | A rewritten map has a new id, and a term has new `MapState`s. A private map is never cached |
| Savepoints | A result that met one of the transaction's own writes is not stored |
| Eviction | A reader collects its recent versions before it finds a block, so a removed block lacks only versions that the reader has |

`tests/cluster/test_range_cache.py` compares ranges and inserts with a model beside loads of all modes, DDL, savepoints, old snapshots and a switchover, with a small and a large cache.

## Reads that are not cached

A range read transferred and decoded whole rows, so summing two integers of 100 rows with 96 KB of text each moved 10 MB. Now a scan that locks no rows passes its columns down,
and a page server returns only those cells whenever the result would not be cached:

| Case | Reason |
| --- | --- |
| More than 512 rows | They never take part in the cache |
| The transaction has written into the range | Its result is not stored |
| The next 256 misses after a result that was too large for a block | The rows are probably wide. The count is finite, because one large row must not turn off the cache of its table |

Such a read ends after 8 MiB of pages, because the size of its response no longer bounds its work. A point read still fetches and caches the whole row, and an update still logs it.

On a quiet machine, in three alternating runs with the page cache warm, the primary and the page servers took:

| CPU ms for a query | Whole rows | The columns in use |
| --- | --- | --- |
| Two sums over 100 rows of 96 KB | 32.4, 30.7, 32.5 | 0.81, 0.78, 0.85 |
| One sum over 20,000 shipments | 47.8, 43.2, 57.3 | 19.3, 17.2, 19.0 |
