# Memory bounds and admission

**Problem.** Nodes used up to twice `cache_bytes + memory_bytes` under an ordinary load, and several times that with large
values or many loads. Some queues were bounded by their length only, and some not at all.

## Method

`bench/measure_memory.py` with `disable_isolation=1`: 4 million rows, 5,000 closed-loop connections, then the same with a
refresh and four scans. Other work kept the 32-core machine at a load average of 20 to 70 and at times saturated its
disk, so a run made 1,500 to 33,000 transactions/s. A temporary thread printed mimalloc's pages by block size.

## Where the bytes were

A page server with a budget of 437 MiB had 962 MiB resident, of which 254 MiB were live blocks.

| MiB | Cause |
| --- | --- |
| 280 | For blocks of 64–512 KiB, mimalloc keeps a 4 MiB page per size class and thread. They held 13 MiB |
| 220 | Free pages that waited for their purge, and glibc's heap, which served the buffers of direct I/O |
| 160 | Partly used pages of 8–64 KiB blocks: cached pages and columns between short-lived buffers |

Loaders and scan workers had the first cause too. The primary's heap was mostly live: 250 MiB of cache, 140 MiB for the
connections, and 50 MiB of retained log. Its recent versions were 1–4 MiB whenever I sampled them, but could take all of
`memory_bytes`, as could a page server's memtables.

## Changes

Peak MiB over all phases; one run per column unless it lists several. "Before" had log files of 8 MiB, which favours it.

| Role | Budget | Before | Buffer pool and trimming | Smaller shares, shrinking caches | Memtable blocks, margin for loaders |
| --- | --- | --- | --- | --- | --- |
| Primary | 512 | 739, 725 | 734, 641 | 590, 698 | 431, 532 |
| Page server | 437 | 981, 994 | 664, 677 | 503, 725 | 474, 474 |
| Loader, 119 MB of input | 256 | 233, 234 | 207, 219 | 204, 214 | 191, 200 |
| Loader, 10 times that | 256 | 425, 423 | 263, 272 | 268, 267 | 306, 307 |
| Scan worker | 256 | 463, 416 | 285, 284 | 277, 300 | 207, 263 |

The last column's runs made under 10,000 transactions/s, against 10,000 to 22,000 in the one before it. Nothing changed
for the primary between those two, so its difference is the load.

- **Buffer pool.** One lock-free, first-fit bitmap for the process. glibc's `malloc` would also share such blocks, but an
  idle-priority thread could hold its lock.
- **Trimming** starts only near the budget, because immediate purging had tripled a loader's system time.
- **Shares.** Recent versions and the start of flushes are at a quarter of `memory_bytes`. `cluster up` raises that
  setting to match, so on a large machine both sizes are as before.
- **Shrinking caches** is proportional to the excess. It is a last resort: a page server's pages stay fragmented, and it
  ends with half its cache.
- **Margin.** With `memory_bytes` of 160 MiB, loaders took 13.8, 14.7 and 15.7 CPU-seconds before, 14.7, 15.9 and 16.9 with
  trimming, and 14.2, 15.0 and 16.9 with 48 MiB of free pages allowed, in three rounds of simultaneous runs.

At 128 connections, three pairs of simultaneous runs gave 196, 166 and 158 µs of the primary's CPU per transaction before,
and 189, 167 and 168 after; the page servers had 203, 128 and 112 against 179, 119 and 117. That is within the noise.

| Case, one run each | Before | After |
| --- | --- | --- |
| One statement reads 70 values of 16 MiB: page server, primary, duration | 3,247 MiB, 1,221 MiB, 24 s | 494 MiB, 375 MiB, 11 s |
| 24 streamed loads on 2 loaders: loader, first and last to finish | 1,116 MiB, 6 s and 13 s | 392 MiB, 8 s and 12 s |
| 300 simultaneous scans on 2 workers | 241 MiB | 180 MiB |

## Admission

`MemoryQuota` serves transactions, loader tasks and uploads. It refuses instead of waiting, because a waiting request
already occupies its memory, and a waiting transaction holds locks. Loads are not refused by resident size, which
fragmentation can keep high for good. The scan queue is bounded by time: a burst of 1,000 short statements should succeed.

The primary's test fixture repeats a `BeginLoad` that is refused with 53000, as `sidedb load` would be repeated. A second
review found that weaker than needed: it would have hidden a false refusal in every test. The fixture now accepts a refusal
only in tests that lower `memory_bytes`.

## What failed

- Refusing loads above three quarters of the limit of recent versions: they are dropped 64 commits at a time, so their
  size was often lower although the page servers were paused. The condition is now that an unapplied version was dropped.
- `MIMALLOC_PAGE_RECLAIM_ON_FREE=-1`, against the partly used pages: 528 MiB instead of 503.

## What remains

- On a starved machine the primary exceeded its budget by up to 200 MiB, and a page server once by 290. Blocks of 128 bytes to
  1 KiB grew on the primary; I suspect hedged reads that outlive their callers, and did not confirm it.
- A streamed split is received before it can be refused, so each load can add one to a loader's memory.
- Statements' buffers, connections' messages and a scan's batches have limits each, but no shared one.
