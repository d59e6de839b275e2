# The CPU and disk traffic of refreshes

**Problem.** After `shared-symbols.md` a refresh cost 7.4-10.3 µs of CPU a row against a target of 5, and read 300 bytes
a row from the disk. Each refresh was then compacted by itself: 19 µs and 2,100 disk bytes per refreshed row.

Figures are from 8-core AMD EPYC virtual machines with 12 page servers and 160 loaders of 164 MiB: 10 million rows and
refreshes of 2 million, with `bench/measure_loads.py`. One executable varied by up to 30% within minutes. The changes
were built in two batches, so a change's own gain is the change of its functions in a profile, in µs a row.

## Roofline

These are estimates from the profiles. Reading and tokenizing 480 bytes takes 0.4 µs, converting 27 fields 0.5, encoding 28 symbols 0.9, sorting 0.2, building
pages 0.7, and copying and checksumming 400 bytes about three times 0.5. That is 3.2 µs without the row format, the
kernel and the idle work of 180 processes.

## Changes to a load

| Change | Before | After |
| --- | --- | --- |
| Map tasks read windows of 256 KiB instead of a whole split, and the shuffle holds dictionary codes: page faults and copies | 1.5 | 0.75 |
| The builder holds columns as arrays instead of cells, and translates dictionary codes instead of hashing strings | 0.60 | 0.29 |
| The lookup of dictionary values, which moved to the map task | 0 | 0.18 |
| UTF-8 is validated once per window, and text fields skip the generic conversion | 0.53 | 0.25 |
| Page servers verify pages as they arrive, instead of reading them back: CPU; disk bytes a row | 0.42; 200 | 0.21; 0 |
| The partition search has no unpredictable branch | 0.15 | 0.09 |
| Only as many loaders per host build as it has cores; loaders keep freed memory for a minute; a table's large loads use the same loaders (together): the loaders' event loops | 0.66 | 0.47 |

A shuffle within one host is no longer compressed unless it spills. The earlier rule compared the size of the text with
the shuffle memory, although entries are half as large, and so compressed a refresh of 10 million rows needlessly.

A page server no longer checks the key order of an uploaded segment. The builder checks it, the page checksums and the
object's checksum cover every byte from there on, and the scrubber checks it later. Parts that arrive out of order,
and pages of over 1 MiB, are read back as before.

A flush trained new symbols for a few thousand rows, which was half of its CPU. It now adopts the replica's symbols if
they halve its strings. That gain was not measured.

## Compaction

A scan costs at least 1.3 times as much with one refresh unmerged, and each further one adds rows to read, so a refresh must be merged
although the space limit would allow three. But a merge is wasted if the next refresh is under way. So a table's merge
waits while its next load is open, or published but not yet behind the history horizon, until 55% of its versions may
be obsolete. The second condition was found by measuring: three refreshes a second apart were merged one by one as the
horizon passed each, and wrote 947 bytes per refreshed row instead of 326.

The arrays, and key comparisons without `memcmp()`, took a merge from 1.66 to 1.17 µs per row and replica.

## Result

Three alternating runs of four refreshes each:

| | Before | After |
| --- | --- | --- |
| Refresh, µs a row | 9.8, 9.2, 8.9 | 6.6, 8.0, 6.1 |
| Refresh, disk bytes read a row (207 are written) | 394, 466, 388 | 101, 207, 100 |
| Initial load, µs a row | 12.3, 13.8, 13.2 | 8.7, 8.4, 6.9 |
| Compaction of one refresh, µs per refreshed row | 20.7, 19.6, 19.1 | 15.2, 17.6, 14.7 |
| Compaction of three, µs per refreshed row | 13.8, 12.7, 11.1 | 6.2, 8.4, 6.2 |
| Compaction of three, disk bytes written per refreshed row | 551, 551, 627 | 326, 326, 325 |

**In these runs the refresh target is missed:** 125,000-164,000 rows per CPU-second. The figures include whatever
else the nodes do meanwhile. In a profile of 5.6 µs, symbol encoding is 1.1, parsing and conversion 1.1, the row format
0.5, the loaders' event loops 0.5, the page servers 0.35, and the timers of idle processes 0.4.

Half an hour later the same machine ran both executables about 2.5 times as fast, probably because its host was less busy,
while the other machine stayed slow. So the ratio holds, and whether the target is met depends on the host. The new
executable of these runs also has the other changes of that hour, such as Unix sockets between local nodes.

| µs a row | Fast machine, before | After | Slow machine, before | After |
| --- | --- | --- | --- | --- |
| Refresh | 3.7, 3.5 | 2.25 | 9.0 | 5.8 |
| Initial load | 5.5, 4.5 | 2.3 | 12.4 | 8.7, 7.7 |
| Compaction of one refresh | 6.5, 6.3 | 5.0 | 18.1 | 13.2 |
| Compaction of three | 6.1, 6.2 | 2.2 | 12.0 | 6.1 |

A refresh of 4 million rows cost 2.2 µs a row on the fast machine, at 2.8 million rows/s. After four refreshes a row took
97 bytes, and the p99 of misses went from 0.48 to 0.49 ms and of index lookups from 0.89 to 0.72. A scan before the
compaction cost 1.44-1.65 times as much as after it with the new executable, which misses 1.3.

Other shapes of input, two alternating runs, in µs a row:

| Input | Before | After |
| --- | --- | --- |
| One file of 400,000 shipments | 11.5, 11.1 | 9.5, 9.3 |
| One file of 4 million | 13.6, 12.9 | 6.7, 6.0 |
| The same in key order | 12.5, 12.7 | 9.4, 9.2 |
| Two integers | 0.80, 0.90 | 0.67, 0.67 |
| Text key | 2.2, 2.5 | 2.2, 2.2 |
| uuid key | 1.5, 1.5 | 1.4, 1.2 |
| 200 columns | 33, 28 | 24, 24 |
| 100 KB rows | 2,200, 2,130 | 2,450, 2,410 |

The last row is a loss, and sorted input now costs more than unsorted input. Neither is explained.

## What failed

- **Encoding four strings at a time without a branch,** with one, two or three probes per step: 0.99-1.06, 1.11-1.13
  and 1.29-1.32 µs a row in a microbenchmark, against 0.86-0.88. It is the second such attempt. Symbol encoding remains
  the largest cost, at about 30 ns a code.
- **Writing rows through a pointer, with branch-free varints:** no gain beyond the noise (0.23-0.26 against 0.27).

## Not built

- **A columnar shuffle.** Writing and reading the row format costs 0.5 µs a row, of which a gather from columns would
  save perhaps half.
- **No shuffle for sorted input.** It would save the sort, two copies and the shuffle's bytes on the wire.
- **Overlapping map and build.** A partition of unsorted input is complete only when the last split is. Within a
  loader, one task's fetches and uploads already overlap another's computation. Planning takes 0.1-0.2 s of a refresh,
  and sealing and publishing on an idle cluster 0.02 s.
- **Expiring labels.** Each published load adds about 60 bytes to the catalog for good, which is what makes a label
  apply at most once. After 1,000 small loads that is 60 KiB, and a load took 106 ms against 93.

`shuffle-bytes.md` returns to the first three.

## The conflict check

A load without `--on-conflict` read all its pages back, to look up each key, even for an empty table. The check now covers
only the key range in which the table has segments or memtable entries. An initial load of 8 million rows read 2.5 disk bytes
a row instead of 92.

## A second pass

A profile of 1.6 million rows on 28 loaders, on a 32-core machine whose hyperthreads were all busy with builds. The
other hyperthread fills any stall there, so mainly fewer instructions help. Figures are ns a row.

| Change | Before | After |
| --- | --- | --- |
| Integers, decimals, dates, timestamps and uuids in their exported spellings are parsed by words, inline | 640 | 210 |
| The tokenizer has a loop for unquoted fields | 330 | 250 |
| The input's checksum reuses its digest, instead of hashing the text again | 80 | 50 |
| A fetched block is copied once instead of four times, and connections outlive a load: the copies and key exchanges on the loaders' loops | 180 | Under 50 |

The two profiles were not equally disturbed: unchanged functions took 13-25% less in the second. In alternating runs with
warm memory the loaders' total went from 4.6-4.9 to 3.9-4.3 µs a row, and that of all roles from 5.8-6.3 to 5.0-5.8. At a
quieter moment all roles took 4.0. What remains is flat, apart from symbol encoding at about 0.9. A loader's first load
still faults in about 830 bytes a row, which costs 1-2 µs.

| Other input | Change | Before | After |
| --- | --- | --- | --- |
| Parquet | A row's text is written in place and searched once for escapes; dates use `std::chrono`; the tokenizer keeps its mask between fields. The affected functions, ns a row | 2,900 | 1,700, without those under 75 |
| 2 million rows with a unique column and a foreign key | One cursor steps through dense lookups. The page servers, µs a row | 2.5-4.0 | 1.9-2.4 |
| One compressed file, on loaders of one thread | Up to seven other loaders parse the text that one has decoded. Seconds for a million rows of zstd | 4.5-4.8 | 1.9-2.1 |

With builds suspended, on 32 loaders and 12 page servers, the old executable first. The new one also writes segment format 2.

| Load | Before: seconds; µs a row | After |
| --- | --- | --- |
| 1.6 million rows of CSV, the loaders' first load | 2.03; 10.4 | 1.97; 8.3 |
| The next three | 0.73, 0.77, 0.77; 6.3, 6.4, 6.3 | 0.69, 0.54, 0.51; 5.7, 5.1, 4.9 |
| 1 million rows of Parquet | 1.50, 1.47; 12.5, 11.9 | 1.02, 0.94; 9.4, 8.9 |
| 2 million rows with constraints | 1.89, 2.04; 6.7, 6.9 | 1.74, 1.45; 6.7, 6.2 |

**The target of 4 µs is missed by a quarter** when all hyperthreads are busy.

Parquet still passes through a temporary text file, and costs about twice as much as CSV. Decoding a row group inside its map
task would save that, but a group of a million rows exceeds a task's memory, and sampling would decode every group twice.

**A third attempt at symbol encoding** searched the symbol's size by bisection in a perfect hash table: four probes a code, and
no unpredictable branch. The present encoder takes 17-31 ns a code.

| Form | ns a code |
| --- | --- |
| One function per code, over 256 strings in turns. The compiler restored the branches | 53-88 |
| One loop per probe | 23-31 |
| The same with hashes in AVX2 | 17-22 |

That is a tie on short names and up to 45% less on addresses, about 0.2 µs a row. But its tables take 0.2-1 ms per column to
build, and a single long string has nothing to overlap with. It was dropped. Mispredictions were again the wrong guess: a code
needs about 100 instructions either way.
