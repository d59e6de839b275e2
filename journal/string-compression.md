# String compression

## Problem

With FSST, six text columns were 67 of a shipments row's 106 stored bytes, and 56% of the bytes that the six analyst
queries ship came from two of them. FSST has 255 symbols of at most 8 bytes; an address column has more distinct words
than that. DuckDB's copy of FSST also needs libduckdb to link, which would have put DuckDB into every page server.

## Options

`storage_benchmark` on 2 million rows, 32 KiB pages. The machine was shared and busy, so times vary by up to 50% between
runs; variants ran at the same time, three times each. FSST is in the commit "Add the storage benchmark".

| | FSST | 12-bit symbols of up to 16 bytes |
| --- | --- | --- |
| Row, bytes | 105.5 | 88.3 |
| Name / address / commodity, bytes | 6.3 / 16.3 / 15.6 | 4.8 / 11.3 / 10.0 |
| Query 5, batch bytes per row | 34.3 | 23.4 |
| Query 5, decoding all rows, ns per row | 44, 56, 58 | 33, 35, 44 |
| Building, ns per row | 1,511, 1,882, 2,095 | 1,442, 1,729, 1,960 |

Symbols won on size and decoding at about the same building cost. They lose on `booking_reference` (random hexadecimal
digits: about 8 bytes against 6.6), and their tables take up to 100 KB of memory per column and segment instead of 2 KB.
General-purpose block compression was only reasoned about: a row read would decompress a whole chunk per column.

## Tuning

Training, measured alone on 200,000 rows; code bytes per row over the six columns, without lengths:

| Variant | Bytes | Training, ms per segment |
| --- | --- | --- |
| Pairs seen 3 times, 256 KiB sample, 6 rounds | 49.8 | 23 |
| Pairs seen 2 times (chosen) | 47.7 | 25 |
| Pairs seen 5 times | 53.0 | 28 |
| 128 KiB sample | 52.3 | 21 |
| 512 KiB sample (chosen) | 49.0 | 24 |
| 8 rounds | 49.1 | 52 |
| Gain = count instead of count times size | 49.8 | 22 |

Encoding inside the builder, ns per row of the whole build; compare only within a line:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| `-O3`, a direct-mapped cache for short dictionary values, inlining (together) | 1,561, 1,796, 1,821 | 1,589, 1,535, 1,705 | yes |
| Hash tables of half the size (+0.2 bytes per row) | 1,589, 1,535, 1,705 | 1,487, 1,454, 1,537 | yes |
| Prefetching the tables before each chunk | 1,900, 2,344, 1,567 | 1,729, 1,960, 1,442 | yes |
| A 4-bit tag in each hash slot | 1,729, 1,960, 1,442 | 1,700, 1,953, 1,373 | no: within noise |

## Wrong guess

The encoder was expected to be bound by branch mispredictions. In the builder, 55% of its samples were on two table
loads: six columns' tables and a page of cells do not fit into the L2 cache together. It is still the largest cost of
building (about 40% before prefetching). Not tried: encoding one column for a whole stripe at a time, and copying codes
unchanged during compaction by reusing the largest input's symbols.

## Encoding many strings in lanes

A load spends a fifth of its CPU on matching symbols: 31 codes and 41 probes a row. Three variants advanced all strings of
a batch one step at a time, so that no lookup waits for another and no branch depends on one. Figures are ns a row for the
six columns, in batches of 256 rows, on a machine whose other hyperthreads were mostly busy.

| Variant | Best run | Mean |
| --- | --- | --- |
| One string at a time (kept) | 592 | 682 |
| Lanes, scalar | 472 | 545 |
| Lanes, compacted with AVX-512 | 409 | 488 |
| Hashes and comparisons vectorized too, in another run | 729 against 717 | 758 against 788 |
| The AVX-512 variant inside the encoder, with every core busy | 861 against 956 | 905 against 979 |

The gain is in latency, and a load keeps both hyperthreads of every core busy, where only the instruction count matters. 8% of a
fifth did not pay for 110 lines of intrinsics, so none was kept.
