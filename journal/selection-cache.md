# Caching row selections

**Problem.** After a refresh, every scan merged the keys of both runs again. With text or uuid keys that was most of the
scan: a sum over a million rows cost 7 to 26 times DuckDB's CPU. The keys also took five times the cache of the summed
column. The roofline is the same scan of one run, plus a fifth more bytes.

## Options

| Option | Result |
| --- | --- |
| A faster merge | Tried before (`scan-cpu.md`). Every scan would still read 14 or more key bytes a row |
| Deletion bitmaps written at publish | Reasoned only. A publish would have to read the table's keys, and each flush would need bitmaps too |
| A cached bitmap per batch or stripe | Reasoned only. Batches end at other keys for each set of columns, and cut most stripes of the smaller run |
| **A cached bitmap per page, for the set of wholly visible runs** | Built |

Which row wins among wholly visible runs does not depend on the LSN. So a page needs its keys only if it has no bitmap, if
the batch's range cuts it, or if it may share a key with such a page or with a memtable. Those pages are found from the
actual keys: a small flush has one page whose range covers the whole shard. Equal versions in two runs, as a replica copy
leaves them, now go to the earlier run. They went to the one with fewer keys in the batch, which two batches could decide
differently.

## Result

Page-server CPU in ms, the median of one second of repetitions, on 6 cores of a busy 32-core AMD EPYC virtual machine. The
second column also has the batch format of `scan-cpu.md`; the cache alone gave 8.8 for text keys.

| Table, after a refresh of a fifth | Before | After |
| --- | --- | --- |
| 1 million text keys | 75.5 | 6.4 |
| 1 million uuid keys | 18.4 | 5.4 |
| 5 million consecutive integers | 24.3 | 17.5 |

The first scan after each publish, flush or compaction still merges all keys. With more than one memtable entry per two
pages the cache is not used at all, so it gains nothing under the booking night's scattered writes.

**Wrong guess.** With the cache, the merge still led the profile, and the few cut pages were suspected. It was the
initialization of an array of string views that was sized for all rows of the batch.

## Under scattered writes

A table now keeps up to four unmerged refreshes, and always has rows in its memtables, so the case in which the cache was
bypassed became the usual one. A worker's key range also cuts pages, and a cut page of a small run made every page that
it overlaps merge again.

Selection now has two phases. The first merges only the settled runs, and caches for each page which rows it has seen and
which of them won, so cut pages are cached too. The second compares the keys of memtables and unsettled runs with the pages
that may hold them, and never two settled runs. A stripe has three entries, for scans at positions before and after a flush
or a publish.

Page-server CPU in ns a row, on 10 million rows with two unmerged refreshes and few rows in memtables, in a quiet minute of
a shared machine:

| Query | 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| Merging in every scan | 9.0 | 12.5 | 9.6 | 10.1 | 7.7 |
| With the cached bitmaps, two runs | 3.6, 3.5 | 5.8, 6.4 | 5.4, 4.8 | 5.9, 5.6 | 1.9, 2.0 |

**What is left** is the memtable's rows, which every scan walks, parses and encodes again. With 0.8% of the keys there, they
and the second phase cost about 6 ns a table row on a busy machine. Flushing a memtable that has been scanned often was
considered; by the night's rates it would shorten only the interval of the shard that takes the inserts.
