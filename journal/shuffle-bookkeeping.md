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

## Linear time

Memory was then linear, but time was not: 64 s for 5 million rows and 509 s for 15 million. The shuffle has a block for each split and partition, and each costs a checksum, an entry in a request and its share of
a read from a spill file. At default settings, 1.2 billion rows would have two or three rows in a block.

| Option | Verdict |
| --- | --- |
| Cheaper blocks | Still quadratic |
| Each loader merges its spill files by partition | Linear reads, but a rewrite of all output before the build, and requests still list every split. Not built |
| **Fewer, larger partitions, sorted by the existing external sort** | Only the plan changes. It costs one more write and read of each entry, and a failed task repeats more |

The driver estimates a map's blocks from the first and last sampled key of each split. Beyond 100,000 blocks under 4 KiB, it keeps only enough boundaries for blocks of 8 KiB, and eight tasks for each thread.
Input in key order has few blocks, so its table is still sorted in memory. The two sizes are estimates and were not tuned.

| `measure_growth.py shuffle --scale 10`, alternating at a load average of 160 | Load, s | Loaders' CPU time, s | A loader's peak, MiB |
| --- | --- | --- | --- |
| 405b6710 | 181, 125, 151 | 119, 121, 117 | 57 |
| 6d1107d5 | 19, 21, 34 | 26, 26, 30 | 74-77 |

Just before a9ee4622, one run each of 5 and 15 million rows took 32 and 92 s of CPU time, with peaks of 76 and 75 MiB. The further 19 MiB do not grow with the input, and were not traced.

In `measure_growth.py resumption --scale 10`, four loads of about 20,000 splits were killed together, and all resumed with 89-100% of their rows parsed. Only one had begun to build. The controller peaked at 56 MiB instead of 48.

**Not done.** No load has been coalesced at default settings, where that takes about 150 GB; the night's larger loaders do not reach it at any tested size. For input in key order, each map result still has the sizes of all partitions.
Page servers grew by 28 MiB from 5 to 15 million rows, which was not traced; their footers may take 40 MiB here.
