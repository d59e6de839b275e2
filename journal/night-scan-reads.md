# The disk reads of scans and merges in the night

A diagnosis and a design. Nothing here is built yet.

The targets are 25 ns and 1 disk byte per scanned row, and 5 µs and 600 disk bytes per refreshed row with its merges.

## Scans

**Set-up.** 4 million shipments with two unmerged refreshes, 3 page servers, 8 scan workers and 40 analysts, without bookings or loads. Page servers cache 40
bytes a row, which is about what the night's index leaves them, and workers 11. The 32-core machine was busy with builds, so only CPU and bytes are comparable.
A preloaded library slowed each server's reads to a fixed rate, with 32 KiB added to each request. One run each, before footers were loaded on demand.

| Case | Workers / servers, ns a row | Disk bytes a row | Mean read |
| --- | --- | --- | --- |
| Warm, disk not slowed | 19.0 / 5.0 | 0.25 | 39 KiB |
| 60 MB/s a server, seconds 6 to 16 after a restart | 19.8 / 5.9 | 0.33 | 41 KiB |
| 30 MB/s, the first 480 queries after a restart | 25.3 / 8.2 | 0.76 | 54 KiB |
| 15 MB/s, seconds 16 to 26 | 45.9 / 48.5 | 12.3 | 102 KiB |

- **Warm scans already meet both targets.** The wrong guess was that the columns' not fitting into the cache causes the night's 4 bytes a row.
- **The cost is the filling of the cache, divided by few queries.** One fill reads about 110 bytes per stored row. A night fills the cache at its start, after each
  refresh and after its merges, which by calculation is 290 bytes per table row. That is 1 byte per scanned row only from 290 queries on.
- **Narrow queries wait behind wide ones.** In the third case, the slowest runs of queries 1 to 4 took 8 to 10 s, although each reads at most a twelfth of query 5's bytes.
- **Two fifths of the charged disk time went to the fixed cost of requests** in that case: 26,470 reads of 54 KiB.
- In a profile of the first seconds after a restart, the kernel spent 19% of the scans' CPU on zeroing new pages. The warm profile is flat: no function has over 4%.

| Next step | Expected gain, by calculation |
| --- | --- |
| Give the disk slot to the waiting batch with the fewest bytes to read, with ageing, and estimate the overlapping batches again after each read | Narrow batches wait for one wide read instead of all, and batches of the same keys run before their columns leave the cache's window |
| Read a small run's column copies together, and continue a copy's read to 128 KiB | About half of the requests |
| Fill the cache from uploads and merges, on the replica that scans use | 180 of those 290 bytes. Columns without a copy need the footer, so a receiver must hold a whole segment |

**Rejected.** Caching a bitmap of matches for each `LIKE` pattern would remove query 5's reads. But the workload varies its literals so that no result is reused, and
such a cache would profit from its having only four variants.

## Refreshes

By calculation from [the compaction policy](compaction-policy.md): a refreshed row costs about 280 bytes until its publish. A merge of a shard with `s` obsolete rows per
live one reads 90 (1 + s) and writes 234 bytes per live row, so it costs (324 + 90 s) / s per refreshed row, without the index.

| Obsolete at the merge | Mean obsolete | Bytes per refreshed row |
| --- | --- | --- |
| 60%, as after the night's three refreshes | 20% | 910 |
| 70%, the most that the default budget allows | 25% | 830 |
| 140% | 60% | 600 |

So 600 bytes need a table that is 60% larger, and scans that read 60% more. A single night could show 600 by leaving half of its shards unmerged, which only
moves the work to the next night.

One part is avoidable. With about four shards of a table on each server, each server needs to merge three to meet its own budget, and a merge serves both replicas. So nearly all shards are merged
where 58% would do. An order of shards on which all servers agree, with a budget for the whole table, would reach the second row.
