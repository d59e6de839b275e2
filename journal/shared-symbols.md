# Shared symbols: the CPU of loads and compaction

**Problem.** A refresh should cost 5 µs of CPU a row over all roles, and cost 11.5. Its compaction cost three times as
much again: 3.7 µs for each of 5 rows on 2 replicas. Profiles showed the same strings being worked on three times.

- Training symbols for each small segment was about a third of a refresh.
- Shuffles moved plain text, 455 bytes a row, through about ten copies and much fresh memory.
- Decoding and encoding strings again was over a third of a compaction.

Figures are CPU times on 8-core AMD EPYC virtual machines: 5 million rows, refreshes of 1 million, 3 page servers and 40
loaders. The same binary varied by up to 40% within minutes, so smaller differences are uncertain.

## Design

The driver trains one symbol table per column on 2 MiB of sampled rows, or keeps the table's current one. Map tasks turn
strings into 16-bit codes. The segment builder packs codes without seeing the text, and compaction copies them. The stored
format is unchanged. Holding the symbols in the catalog would save each segment's copy, about 200 KB, but segments would
no longer be self-contained; the smallest partition grew from 8 to 24 MiB instead.

The cost: a column that has few values per segment but many in the sample gets symbols instead of a dictionary.

## Each change

| Change | Refresh, µs a row | Compaction, µs a row and replica |
| --- | --- | --- |
| Before | 11.3-11.6 | 3.6-3.7 |
| Shared symbols, coded shuffle, larger partitions | 7.6-9.8 | 2.6-3.1 |
| A refresh keeps the table's symbols; compaction gathers cells column by column | 7.5-8.2 | 1.35-1.5 |
| The heap on huge pages (a change for transactions) | 6.1-16.7 | 1.5 |
| Loaders back on ordinary pages | 6.7-10.4 | |

The second step gained less than expected in compaction, because encoding the refresh's fifth of the rows with the
table's symbols took a quarter of its time. Huge pages hurt most in initial loads: 7.7-15.8 µs a row against 7.0-8.5.

Encoding 256 strings of one column at a time took 0.77 µs a row in a microbenchmark, against 0.95-1.5 row by row, since
six tables of 112 KB do not stay in the CPU cache. Map tasks now do that; in whole loads the gain was within the noise.

## Result

Alternating runs, in µs a row:

| Case | Before | After |
| --- | --- | --- |
| Initial load, 40 loaders | 6.5-11.5 | 6.8-9.2 |
| Refresh, 40 loaders | 8.1-14.1 | 7.4-10.3 |
| Refresh, 40 loaders, at once after the initial load | 7.1, 10.1, 7.5 | 9.5, 11.5, 11.3 |
| Refresh, 8 loaders | 8.2, 8.2, 6.9 | 6.6, 7.1, 7.2 |
| Compaction | 3.3-4.0 | 1.4-2.1 |

The third row is a loss. About 2 µs of it is system time; the rest is unexplained, and the page servers' equal work varied
as much in those runs.

**The refresh target is missed on these machines:** 100,000-150,000 rows per CPU-second, and 180,000 at best. Of 7.6 µs,
2 are the kernel (mostly page faults: each loader touches fresh memory for only 21 MB of input), 1.5 symbol encoding,
about 1.3 parsing, and no other part exceeds 0.5. Without faults and copies the roofline of this design is about 4.5 µs.

## What failed

- A branch-free encoder that advances many strings by one probe each: 0.86 µs a row against 0.77. Mispredictions were the
  wrong guess.
- A purge delay of 60 s in the allocator, to avoid faults within a load: no measurable change.
- **Keeping a loader within `memory_bytes`.** With 256, 171 and 128 MiB its peak was 341, 301 and 292 MiB (382 for 256
  before), so a smaller budget hardly helps. The excess is freed memory that mimalloc retains. Purging at once gives 228
  and 179 MiB for 256 and 128, but triples the system time. Delays of 20 and 100 ms save nothing.

## Other shapes of input

CPU of all roles for a replacing load on 8 loaders, one run each:

| Table | Before | After |
| --- | --- | --- |
| Two integers, 4 million rows | 0.67 µs a row | 0.42 |
| Text key with a common prefix of 30 bytes, 2 million rows | 1.9 | 1.7; the sort now skips that prefix |
| uuid key, 2 million rows | 0.9 | 1.1 |
| 200 columns, 100,000 rows (loaders only) | 46 | 24 |
| 100 KB rows (loaders only) | 2,000 | 1,600 |
| 1,000 rows, streamed: wall time of the command | 80-117 ms | 61-111 ms |
