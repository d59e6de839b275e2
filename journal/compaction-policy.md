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

A run that comes from a load has its own limits; see `load-cpu.md`.

## Known weaknesses

Scattered inserts of new keys, as in a secondary index, look like overwrites, so such a map is rewritten whenever it grows
by 30%. A segment that a split left mostly outside a shard's range is not rewritten for that reason alone.
