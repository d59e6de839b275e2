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
