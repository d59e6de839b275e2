# The fixed costs of a load

Code: `src/primary/publish/{load_key_filters,key_filter_probe,cache_prober}.cc`, `src/bulk_load/driver/`,
`src/controller/load_splits.cc`, `src/loader/worker/`.

**Problem.** Beside bookings a refresh spent up to 10 s planning and 4-7 s publishing, whatever its size. On separate
machines the night's worst seconds were those in which the map phase began.

**Roofline.** Planning reads a few thousand records and trains symbols on 2 MiB: 0.2 s. A publish needs one log record
and the end of the transactions that hold a changed row: about 10 ms.

Unless a figure says otherwise, it is from a 32-core virtual machine that builds kept at a load average of 40 to 70. Its
wall times are upper bounds. Nothing here was measured on separate machines.

## The publish

Its time was the check of the primary's cached keys. Each round of 32,768 keys was sorted, sent, and awaited from the
slowest page server before the next was collected. The last step then walked the whole cache again, to find the few
locked entries.

One run each: a table of 8 million rows, 540 MB of cached rows, and no transactions during the loads.

| Design | Two publishes of 1,000 rows, ms | Publish of 1.6 million, ms | The primary's CPU for each, s |
| --- | --- | --- | --- |
| Rounds of probes | 3,153; 3,384 | 4,375 | 2.5; 1.4; 2.0 |
| Pipelined and unsorted probes; keys that were read only once are probed after the publish | 797; 553 | 709 | 1.7; 1.5; 1.5 |
| **The load's key filters on the primary; shards count their pinned entries** | 21; 10 | 172 | 0.00; 0.04; 0.15 |

The earlier design had ruled out a filter on the primary, because the primary's work must not grow with the load. But
probing grows with the cache, so a filter that is much smaller than the cache is always the cheaper of the two. The
limit is a thirty-second of the cached bytes, at 10 bits a row: 27 million rows for each GiB. A larger load, or one whose
filters do not arrive, takes the second row's path, so both stay.

With the filters nothing is checked in advance. `CacheEntry::revalidate()` steps through the publishes that the entry has
not seen. A table remembers 64, because each costs an unused entry a lookup and 1% of false positives.

The cache is still walked once, for the hot rows that the load replaces, unless it has over 64 KiB per loaded row.
Frequencies saturate at 15, so the hottest row used to compete with thousands of others for the time. Keys that a
transaction has read during the walk now go first. The gain of that order was not measured. The rows' time limit went
from a tenth to a twentieth of `publish_warmup_ms`. Beside 15,000 bookings/s a publish took 0.4 s, which probably includes all of
that limit: the reads are paced.

Fetching those rows as misses, outside the pacing, was rejected without a trial. Each costs the read that it would save,
so it only moves the misses into a shorter time.

## Planning

The driver waited for the controller to split and spread the shards, and the controller waited up to 10 s for any move of
the table. The slow case was not reproduced at 8 million rows, so these changes come from reading the code:

- A filled shard was cut at the load's first sample, which suits a load that extends the table. A refresh also has keys all
  over that shard, so the cut made a sliver, which counted as empty and was moved. The cut now needs the first sample to be
  above the shard's middle key.
- The controller waits only for the moves of small shards that the load will fill.
- The map phase no longer waits at all. Partitions follow the old shards, and a build task ends a segment at each new
  boundary. That makes about half a segment more per new shard. Choosing the split keys among the partition boundaries would
  avoid it, but a small index has fewer partitions than it needs shards.

A night of 20 million rows on a quiet machine then planned in 0.2 s.

## The burst

Every map task, and every build task of rows, carried about 200 KB of dictionaries, and 160 loaders got two tasks each at
once. Now a loader gets the `TablePlan` once, from the loader that got it last, with four transfers at a time. So the
driver sends it about four times. A tree would be faster, but at two round trips a transfer 160 loaders are ready after
0.25 s on a network of 3 ms, and a paused parent would hold up its subtree.

Loaders' bulk connections go through the network pacer, as those of page servers do. Manifests are compressed between
machines. Each page server still gets the whole manifest twice, because its hash and a later copy of a shard need all of it.

## Overlap

- A build task decodes fetched blocks while further fetches are under way, and uploads parts while it builds. Under a small
  duty cycle all tasks of a wave used to finish computing together, and only then began to write.
- A large load has eight tasks per thread instead of two, and a loader gets 1.5 tasks per thread, plus one.
- Map tasks go to as many loaders of a host as it has cores, and move on to others as their shuffle memory fills. A first
  version estimated the number of loaders from the sample, with a margin of 25%; the faster loaders then spilled.

These gains were not measured by themselves. The map and build phases still cannot overlap: see `shuffle-bytes.md`.

## What failed

**Preallocating uploads.** Three log writers (12 KiB, 1,400/s each) ran beside twelve writers of 6 MiB files at 330 MB/s in
all, with builds suspended. The log's p99 in three runs, in ms:

| Bulk writes | p99 |
| --- | --- |
| None | 0.34-0.38 |
| Appends, with a sync of the directory | 0.42-0.52 |
| Appends | 0.48-0.49 |
| After `fallocate()` | 0.47-0.52 |
| After `ftruncate()` | 0.44-0.52 |
