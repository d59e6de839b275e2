# The column cache's eviction

## Problem

The cache evicted in insertion order, and relied on each scan asking for cached keys first (`shared-scans.md`). Workers now
share passes themselves and ask for fixed ranges. With that order, cyclic scans whose columns exceed the capacity have no
hits at all. The booking night is such a case: its columns take 42 bytes a row before obsolete versions, and the cache has
about 38 for them.

Column copies also reversed which entries are valuable. A narrow column costs only its own size to read again, and a wide
column without a copy costs the whole row: 4 to 9 times its size.

## Choice

For a cyclic scan, the best policy keeps any fixed subset. So a full cache keeps its resident entries, and new ones pass
through a window of 1/16, which serves scans that run at the same time. Three rules let the subset change:

- Entries of replaced segments go within a second, and entries that are unused for a minute are the next to be evicted.
- A column without a copy displaces copied columns at once.
- A hash table remembers the last use of evicted entries. An entry that returns displaces a resident one that has been
  unused for twice as long, or eight times as long if that has the higher priority. The factor of two is a margin: with
  equally frequent scans, the least recently used entry is always the one that is needed next.

In the unit test, three columns of 100 stripes cycle through room for 160. Every round after the first has 150 hits, against
none in insertion order. A repeated query on other columns is cached from its third run on.

The deferral of requests and the pauses of the disk reader were removed with the old policy, since no client used them any
more. Up to `thread_count - 1` batches of a server now read the disk at once, instead of one.
