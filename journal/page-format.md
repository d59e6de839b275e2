# Page format

This is the decision for format 1. `row-blocks.md` replaces its layout; the encodings are the same.

## Problem

One stored format must serve about 25,000 row reads per second and machine from a disk of 2–3 GB/s, scans at 20 million
rows per CPU-second with a cache of a quarter of the data, and at most 125 bytes per row including the index. Row reads
favour small pages that hold whole rows; scans favour long runs of single columns.

## Options

`storage_benchmark ... layouts` on 2 million shipments rows, one run. Byte counts are exact. The machine was heavily
shared, so times are good only to a factor of two and did not decide anything. Column groups were measured by storing
the 8 text and uuid columns and the 19 narrow ones as two tables with the same keys.

| Layout | Stored bytes per row | Reads and bytes per miss | Disk bytes per row, query 1 / query 5 | Query 1 from the cache, ns per row |
| --- | --- | --- | --- | --- |
| PAX, 8 KiB | 91.5 | 1, 12.3 KB | 92 / 92 | 8.5 |
| PAX, 16 KiB | 89.1 | 1, 20.4 KB | 90 / 90 | 7.3 |
| PAX, 24 KiB | 88.6 | 1, 28.5 KB | 89 / 89 | 9.7 |
| PAX, 32 KiB | 88.3 | 1, 36.6 KB | 89 / 89 | 10.0 |
| PAX, 64 KiB | 87.8 | 1, 68.8 KB | 89 / 89 | 7.0 |
| Two groups, 8 KiB | 88.2 | 2, 24.2 KB | 20 / 89 | 7.2 |
| Two groups, 16 KiB | 87.1 | 2, 40.1 KB | 20 / 88 | 6.3 |

Query 5 reads three text columns and `incoterm`, so it needs both groups, or 68 bytes per row if `incoterm` is cached.
One file per column was only reasoned about: query 5 would read 23 bytes per row, and a miss would take 27 reads.

## Choice

PAX with 16 KiB pages, and a scan cache that keeps single columns of 256 KiB stripes.

- 25,000 misses per second read 0.5 GB/s. With 32 KiB they read 0.9 GB/s, and with 64 KiB 1.7 GB/s. 8 KiB would save
  another 0.2 GB/s for 2.4 more bytes per row and twice the page index in memory.
- Column groups double the reads per miss, and a read costs 30–60 µs of CPU on this machine at any of the small sizes.
  What they gain is cheap cold scans of narrow columns. But the narrow columns of the six queries total 19 bytes per
  row, about what a cache of a quarter of the data holds for them, so that gain mostly applies once. The query that does
  go to disk, query 5, gains a quarter at most.
- The cost: a scan of a column that is not cached reads whole rows, which took 15–65 ns of CPU per row and limits a
  machine to about 25 million such rows per second. Concurrent scans must share those reads.

The page size is an option of the builder and not part of the format.

## Smaller decisions

- **Minimum and maximum per stripe, not per chunk.** A scan reads whole stripes, so finer bounds would save no disk read,
  and they would take 16 times the memory.
- **Unaligned pages.** Padding 16 KiB pages to 4 KiB blocks would waste about 12% of the disk; unaligned, a miss reads one
  more block.
- **Stamps as a per-page dictionary.** A compacted table with the stamps of two loads and 0.5% updated rows takes 89.4
  bytes per row, against 89.1 for a load without stamps.
- **Fixed-length keys as packed words.** An index entry of three 8-byte parts takes 6.3 bytes.
- **An 8-byte checksum ends each chunk.** It doubles as the padding that lets the decoder use unaligned 8-byte loads.
- **Strings:** see `string-compression.md`.
- **Scans compare key arrays pairwise instead of using a heap,** so the largest run is searched but never iterated. The
  heap was not built. Merging a refresh costs the page server 4–6 ns per row (query 6, whose columns are constant).

## What failed

Unpacking a whole chunk and then gathering the selected rows, instead of locating each selected value, was expected to
speed up scans of a refreshed table. It made no measurable difference (query 1 on the worker: 12.6, 13.9, 12.3 ns per row
before; 12.1, 10.2, 17.2 after), and was dropped. Decoding is scalar code with one function per bit width; explicit SIMD
was not tried.

The scan cache began as plain LRU with three quarters of `cache_bytes`, sized for a guessed 125 bytes per row. At 95 bytes
per row that left 16 bytes per row for the 19 of the narrow columns, and LRU has no hits at all on a cyclic scan that is
larger than the cache. Now scans get seven eighths, and a full cache admits a column only in place of one that has been
unused for longer than the newcomer's own reuse interval. In the unit test, a cycle of 113% of the capacity went from 0
to more than 75% hits. For concurrent queries, see `shared-scans.md`.
