# Row blocks and column copies

## Problem

With the 16 KiB pages of `page-format.md`, a miss read 20 KB for a 100-byte row, and a cold scan read 90 bytes a row where
queries 1 to 4 need 3 to 8. The targets: at most 8 KB a miss, cold scans of only their columns, no slower builder, and at
most 300 bytes a row in two replicas. Between merges a table also holds up to a quarter of obsolete versions, so a compacted
replica may take 120 bytes a row, of which the index has 6.3.

The roofline for a miss is one 4 KiB read. The encoded cells take 87 bytes a row: 19 in the numbers and dictionary codes,
and 68 in eight text and uuid columns.

## Options

`storage_benchmark ... layouts` on 2 million shipments rows, with direct I/O on a virtual disk. Byte counts are exact. The
machine was saturated by other work, so times are the best of three runs, and good to a factor of 1.5.

| Layout | Stored bytes a row | Miss: bytes, µs of CPU | Cold query 1: disk bytes, ns a row | Cold query 5 | Warm query 1: server, worker ns |
| --- | --- | --- | --- | --- | --- |
| Plain pages of 16 KiB, as format 1 | 89.3 | 20,359; 48 | 89.9; 34 | 89.9; 46 | 2.3; 4.4 |
| Row blocks alone | 90.1 | 4,061; 42 | 89.6; 23 | 89.6; 24 | 1.0; 1.5 |
| **(c) With copies of narrow columns** | 111.0 | 4,055; 37 | 7.4; 5.8 | 89.5; 34 | 0.8; 1.4 |
| (c) With copies up to 143 bytes | 138.7 | 4,055; 63 | 7.6; 10.5 | 89.5; 32 | 1.1; 1.8 |
| (b) With copies of all columns | 177.3 | 4,056; 39 | 7.7; 7.5 | 23.6; 13 | 0.9; 1.6 |

The last four have the same miss, so their range of 37 to 63 µs is the noise. The scans of queries 2, 3 and 4 read 7.2, 5.6
and 3.3 bytes a row from copies.

**(a) Replicas with different layouts** would store 90 + 87 bytes, the least of all. Its row replica is the second line
of the table, and its column replica scans like the last. A miss on the column replica was measured as a lower bound: one 4 KiB
read in each column's copy, without decoding. It takes 25 reads, and 730 µs of CPU. That is what every hedged read costs, and every
miss of half the shards of a dead server, at the moment when the cluster has least to spare. Scans of the other half would
fall back to 90 bytes a row. Replicas could no longer share a load's or a merge's files either: one of them would convert each
file, and every repair would. So (a) was not built beyond its two encoders, and never ran a booking night.

**(b) Both layouts in each replica** takes 367 bytes a row with the indexes, and doubles what loads and merges write.

**(c) Row blocks, and copies of some columns** was chosen. Both replicas are equal, so hedging and a dead server cost nothing
extra. Copies chosen by what scans request would make the first scan after a load read whole rows, and loaders do not know
the requests. So the rule looks only at sizes: numbers and dictionary codes always, and other strings narrowest first within
108 bytes a row. Small rows thereby get (b). A budget of 143 bytes, the most that fits without obsolete versions, bought
nothing for the six queries: `consignee_address` is among the widest columns, and one column without a copy costs the rows.

**The miss against the target:** query 5 reads 90 bytes a row cold, for 23 that it needs. Copies of its two wide columns would
take a compacted table to 277 bytes a row, and one with obsolete versions to 346. Such columns have priority in the cache
instead (`column-cache.md`).

`SegmentOptions` keeps plain pages, row blocks alone, and any budget up to (b).

## Row blocks are slices of the chunks

A 4 KiB page in the old format would hold 40 rows, and spend about a tenth on the directory, headers and checksums of 27
chunks. A true row format would encode every cell twice. Instead a page of 1,024 rows is encoded once, and a row block is
the bytes of each array that cover its rows, with the arrays' headers in the segment's metadata. Building blocks and
rebuilding chunks are both `memcpy`, and the scan batch format did not change.

- Slices start at any row, and repeat a byte where they split one. Boundaries at multiples of 8 rows would avoid that, but
  leave 9% of a block empty.
- Blocks take 90.1 bytes a row with their padding, checksums, keys and index, against 89.3 for unaligned 16 KiB pages.
- The block index takes 0.45 bytes a row of memory, and layouts 0.15.
- Chunks of 1,024 rows instead of 180 halved the cost of warm scans on both sides. Longer chunks were not built: a header and a
  checksum are now about 1% of a narrow chunk, and a page would exceed DuckDB's vector of 2,048 rows.
- A stripe is 8,192 rows for caching and skipping, but the copies of a column are adjacent for 4 MiB of all copies, which is
  200,000 rows. A read is then 80 to 600 KB for one of the narrow columns.
- Index pages stay plain and unaligned, at 3.5 KiB, so that a miss reads at most two disk blocks.

## The builder's cost

`storage_benchmark ... builds` alternates the layouts on 700,000 rows whose strings are coded already, as in a load's build
task. Figures are the best and the median of five runs, in ns a row, on the same busy machine.

| | Load | Merge |
| --- | --- | --- |
| Plain pages of 16 KiB | 358, 367 | 344, 355 |
| Row blocks and copies | 369, 381 | 335, 388 |
| The same, with the packing below | 336, 363 | 317, 351 |

Cutting blocks and collecting copies is about 4% of the builder's profile. Packing integers was 7%, and is 3% now that
neighbours are joined in vectors and divisibility is tested by a multiplication.

Two changes gained nothing measurable and were dropped. Starting each column's arrays in a different cache set did not
speed up the scatter of rows into columns. Computing the bounds of coded strings without branches left their cost, which is
cache misses in the symbol tables. A builder that compresses the strings itself, as a flush does, takes 1,285 ns at
best and 1,421 in the median with plain pages, and 1,394 and 1,441 with row blocks and copies.

## What failed, and wrong guesses

- Smaller units made long range reads and dense lookups take four times the requests, so those now read ahead.
- The first rule copied every column of up to 5 bytes a row. That took in two name columns that nobody scans, for 9.6 bytes.
- Leaving the columns that a worker has cached out of a batch's size made batches outgrow the list of cached chunks in the
  request, and a cached scan received a third of its bytes again.
- A backward export used the streamed cursor, which was documented as forward only but had worked. It lost rows once pages
  and blocks differed. It now reads blocks, and the model test covers both directions.
- The smaller read was expected to save much of a miss's CPU. In a booking night at 15,000 transactions a second, finding,
  caching and decoding rows is about 15% of the page servers' CPU. Submitting the read is 8%, whatever its size, and most of the
  rest is wake-ups and log application.
