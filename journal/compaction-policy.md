# Compaction policy

## Problem

A shard receives tiny flushes, refreshes of a scattered fifth of its keys, and disjoint batch loads. Disk use must stay
within 1.5 times the live data, an index lookup reads one page from every overlapping run, and rewriting a row costs
somewhat more CPU than building it (`docs/storage-format.md`).

## Options

These were reasoned about, not built. The chosen rules' behaviour is checked in `tests/unit/storage/compaction_test.cc`.

- *Levels with disjoint files.* A refresh overlaps every file, so file-level choices gain nothing. A shard has at most
  512 MB, so merging whole runs is already a small unit of work.
- *Size tiers alone.* They would let refreshes accumulate to the size of the table, which doubles disk use and scan bytes.
- *Rewriting after every refresh.* It keeps the peak at 1.2 times the live data, and rewrites 5 rows per refreshed row.

## Choice

Stamps, not run order, decide which version wins, so any subset of runs may be merged, and three independent rules suffice:

1. **Space.** Merge the overlapping runs when the smaller ones hold 30% as many versions as the rest. That is every second
   refresh: a peak of 1.4 times the live data, and 2.5 rows rewritten per refreshed row. Versions are counted instead of
   bytes, because a tombstone is small but frees a whole row.
2. **Reads.** Keep at most 6 runs that overlap or are small, by merging the smallest. Large disjoint runs cost a lookup
   only a comparison, so appended data and batch loads are not rewritten once they reach 16 MiB.
3. **Expiry.** A merge right after a delete or refresh must keep the old versions for open snapshots. Without a rule that
   rewrites a single run later, they would stay until the next large write.

A run that comes from a load has its own limits; see `load-cpu.md`. Large tables have since replaced the first rule by
the budget below.

## Known weaknesses

Scattered inserts of new keys, as in a secondary index, look like overwrites, so such a map is rewritten whenever it grows
by 30%. A segment that a split left mostly outside a shard's range is not rewritten for that reason alone.

## A space budget for large tables

Code: `src/page_server/compaction/merge_policy.cc`. Benchmark: `bench/measure_refresh_series.py`, on 32 busy hyperthreads with the
data in memory. Byte counts are exact, and CPU times vary by about a third between runs.

**Problem.** A load lowered the first limit to 15%, so a nightly refresh rewrote the whole table on both replicas: 10 rows
for each refreshed one, and 10.3 of the series' 18 µs a row. Postponing helped only refreshes that follow within seconds.

**Roofline.** A shard that is merged after every k-th refresh rewrites 5/k rows per refreshed row. If all shards do that
together, the table reaches 20(k-1)% of obsolete rows between merges. If they take turns, it stays at half of that. Two
copies take 234 bytes a row, so 300 leaves 28%: k is at most 3.8, or 1.3 rows per refreshed row.

| Option | Verdict |
| --- | --- |
| One higher limit for all shards | They merge in the same night, so the same space allows only k = 2.4 |
| A limit per shard, from a hash of its id | Calculated: as cheap on average, but the periods coincide now and then, so it bounds nothing |
| **A budget per table and server; the shard with the most obsolete versions goes first** | Chosen. The shards fall out of step by themselves, and the bound holds after every night |
| A budget over all tables of a server | Built first. A static table would let a refreshed one reach 90%, at its scans' expense |
| Merging refreshes with each other | Three of them share only a fifth of their rows, so it writes four rows to free one |
| Merging when scans have paid as much as the merge costs | Not built. Workers' caches hide most scans from page servers |

Two servers may choose different shards, and a merge serves both, so together they merge a little more than the budget
needs. Estimates are rounded to steps of 10% so that they mostly agree.

4 million rows, ten refreshes with a wait for compaction after each, per refreshed row. One run each:

| | Merging and transfer, µs | Disk bytes read / written | Stored bytes a row after compaction: mean / greatest | At a publish |
| --- | --- | --- | --- | --- |
| Release 0.1.0, segment format 1 | 10.3 | 1,216 / 1,181 | 195 / 196 | 238 |
| Format 2, each replica merges each refresh | 9.9 | 1,233 / 1,453 | 240 / 242 | 293 |
| Shared merges alone | 7.2 | 654 / 1,452 | 240 / 242 | 293 |
| **With a budget of 25%** | 2.9 | 328 / 714 | 284 / 291 | 342 |
| The same, three refreshes a night (twelve in all) | 2.4 | 256 / 625 | 281 / 287 | 343 |
| With a budget of 50% | 1.8 | 328 / 567 | 322 / 338 | 389 |

The written bytes include the load's 240. A server has only about four shards of the table at this size, so k was 2.9.

The whole series at 8 million rows, in three alternating runs; µs of CPU per refreshed row:

| | Release 0.1.0 | With all of this |
| --- | --- | --- |
| All roles | 19.0, 17.7, 17.3 | 9.8, 9.3, 9.2 |
| Loaders | 5.6, 5.3, 5.2 | 5.1, 4.9, 4.9 |
| Page servers | 12.8, 11.9, 11.8 | 4.2, 4.0, 3.9 |
| Their merging threads | 11.0, 10.4, 10.4 | 2.1, 2.2, 2.1 |

**The target of 8 µs is missed in these runs.** One earlier run reached 7.6, with the loaders at 3.3 and the page servers
at 3.9, probably because fewer hyperthreads were busy. Of the page servers' part, about 0.5 is the transfer of merges, 0.6
the uploads, and 0.5 polling that does not grow with the table. With no merge at all the total would be about 6.6.

**The bound of 300 bytes holds once compaction has ended, not at a publish.** A refresh adds 47 bytes a row before any
merge can start, so even a fully merged table of 234 reaches 281, and two refreshes in a row 328.

The six analyst queries cost 0.9-1.2 times their CPU on the freshly loaded table with a budget of 25%, and 1.0-1.5 times
with 50%. At this size their fixed costs and the noise hide much of the difference.

**Indexes are still merged after every refresh,** because a lookup reads a block of each run. They are a twentieth of the
bytes, but at 5 rows per refreshed row they were about a quarter of the merging time.

- *Dropping a loaded index run whose entries all exist* would avoid that merge. It was not built: a sweep's tombstone from
  before the load, which may arrive later, would then hide a current entry.
- *The key path.* Decoding a page's keys at once, keeping the cursor's sources in order, and removing the builder's
  branches on alternating stamps took an index merge from 112-121 to 75-105 ns a row (`storage_benchmark ... merges`). The
  gain for a table, about 730 ns a row, was within the noise.
- *The cache.* Each new index run started cold. Its blocks are now read into the cache, before its publish or its
  installation, wherever the largest current run is cached. A test counts the misses; the latency was not measured.

A table's merge decodes each column into arrays and copies strings as symbol codes, so it neither builds rows nor
compresses again. Of its time, packing strings and integers is about a third, gathering cells a tenth, and the kernel a
sixth. Copying packed bits without unpacking them was not built: a refresh touches every fifth row, so the pieces would be
a few bits long, with another base in each page. A table of each symbol's first two bytes, to spare the stripe bounds a
cache miss per string, saved a sixth of that function and 2% of the merge, and was left out.

### A long snapshot

`pending_compactions` assumed that the horizon would reach the end of the log, so it stayed above 0 for as long as a
snapshot was held. It now assumes that a snapshot which is 30 s behind will stay. The third load after such a snapshot
also caused a merge of the whole shard that freed almost nothing. Those loads are now merged only with each other.

### Removing files

A 12 KiB synchronous write every 0.3 ms, while 768 MB of files were removed on an otherwise quiet ext4 disk with
`discard`; two rounds:

| | p99, ms | Longest, ms | Total of the writes over 2 ms, ms |
| --- | --- | --- | --- |
| Nothing removed | 0.41 | 1.5 | 0 |
| `unlink` | 1.33 | 55 | 467 |
| Truncation in steps of 1 MiB, a quarter of the time (the existing way) | 0.62 | 13 | 23 |
| The same with `fsync` every 4 MiB | 0.72 | 6 | 15 |

So the existing way stays. But its share grew by 1 for each 512 MB that waited, which the inputs of one large merge reach;
that is now 4 GiB. Beside 330 MB/s of writes the p99 was 0.59-0.64 ms for appends, `fallocate` and overwrites alike, so
files are not recycled.
