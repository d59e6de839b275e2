# A load's bookkeeping at 1.2 billion rows

At default settings such a load has about 20,000 splits and as many partitions. Three things grew with their product, or leaked.

| What | Before | Now |
| --- | --- | --- |
| Spilled blocks | 16 bytes of memory for each split and partition | A spill describes itself. Its index stays in memory up to a quarter of the shuffle budget; beyond that, a fetch takes one more read |
| The partitions of a split, in the driver and its checkpoint | One bit each: 62 MB for one load, of 64 MiB for all | At most 8 ranges: about 7 MB, by calculation. A fetch may get an empty block |
| A finished upload | Kept its verifier's buffer, because assigning an empty string keeps the capacity | Freed |

A sparse index in memory was rejected: it is linear, but still unbounded, and multiplies the bytes read.

`measure_growth.py shuffle`, peak MiB in one run each. The two executables differ by about 7 MiB when idle.

| Segments | Loader, 0.3.0 / de55e42 | Page server |
| --- | --- | --- |
| 166 | 48 / 55 | 99 / 90 |
| 1,671 | 74 / 56 | 140 / 121 |

**Not done.** Page servers still grew by 31 MiB, which was not traced; their footers may take 40 MiB here. Nothing ran at the full task count, nor four
resumptions at that size. Time and traffic are still proportional to splits times partitions: each map result has all partition sizes, and each build
request lists its outputs.
