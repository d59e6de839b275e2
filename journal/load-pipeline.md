# The load pipeline

**Problem.** Turn unsorted CSV into sorted segments on two replicas at 200,000 rows per CPU-second (5 µs a row over all
roles), in bounded memory, on up to 160 loaders of which any may fail. A 1,000-row load must take under 300 ms.

All figures are from a 32-core AMD EPYC virtual machine that other builds kept at a load average of 20 to 130, with the
booking night's `shipments` rows (476 bytes of CSV) and their index. The same code varied by up to 45% with that load,
so only runs next to each other compare.

## Splitting one file

In PostgreSQL's CSV a quote always toggles the state, so the parity of the preceding quotes tells whether an offset is
inside a field. Only the choice was built; the others were reasoned about.

| Option | Cost |
| --- | --- |
| Cut at any newline | Wrong for quoted newlines |
| Count quotes in a first pass | Reads the input twice, from disk if it exceeds the page cache |
| **Guess the state, then verify it** | One pass. A wrong guess repeats one split |

A split guesses from the first quote that has field content next to it. It reports its own quote parity and line count,
which are right even after a wrong guess, and the driver accepts its output or its error only once the preceding splits
confirm the guess. The same line counts give errors their line numbers. Streamed files take the same path, so the
driver need not read them in order.

## Shuffle

Pushing entries to a partition's owner would give larger writes, but losing one loader would lose a share of every
split, and the whole input would be parsed again. With **pull**, a loader's failure costs only its own splits (reasoned).
Pull's weakness is many small blocks, so a spill writes all resident outputs ordered by partition, and a build task makes
one request per loader. Because every loader fetches from every other, a load uses only 1 + sqrt(MiB) loaders.

Codecs on 1 million rows in 100 partitions (455 bytes a row uncompressed), three runs each:

| Codec | Bytes a row | Compress, ns a row | Decompress, ns a row |
| --- | --- | --- | --- |
| **LZ4** | 207 | 670-810 | 120-130 |
| LZ4, acceleration 4 | 225 | 600-680 | 120-130 |
| LZ4, acceleration 16 | 294 | 430-470 | 120-130 |
| zstd -3 (fast) | 187 | 810-1,250 | 240-380 |
| zstd 1 | 165 | 1,030-1,310 | 330-420 |

zstd 1 saves a fifth of the bytes for another 0.7 µs; it is the option to try where the network is the limit. With 1,000
partitions LZ4 gives 231 bytes a row.

When all loaders share a host and the input fits their shuffle memory, blocks are not compressed. Alternating runs of
2 million rows on 16 loaders gave 118, 122 and 131 thousand rows per CPU-second with LZ4, and 127, 132 and 136 without.
The profile had suggested 18%; page faults and copies of twice the bytes took half of that back.

## Where the time goes

One thread, without sockets or the segment builder, in ns a row: read and count quotes 110-250, tokenize 150, the whole
map task 1,900-3,000 (LZ4 is over a third of it), decode blocks 200-270, sort rows and index entries 170-200, visit
them in order 120-190.

Whole loads, with the CPU of every role and of the driver:

| Load | Cluster | Seconds | Rows per CPU-second |
| --- | --- | --- | --- |
| 2 million rows, `--on-workers`, LZ4, with spill | 4 loaders, 3 page servers | 2.1-2.5 | 130,000-142,000 |
| 2 million rows, `--on-workers`, plain shuffle | 16 loaders, 3 page servers | 3.0-10.5 | 116,000-154,000 |
| 4 million rows, `--on-workers`, plain shuffle | 160 loaders, 12 page servers | 4.3 | 128,000 |
| 8 million rows of two integers, streamed | 16 loaders, 3 page servers | 2.6 | 1,420,000 |
| 1,000 rows, streamed | 160 loaders, 12 page servers | 0.06-0.11; 0.63 for the first | |

Streaming costs the driver another 0.9-1.1 µs a row. Compaction is not included: three refreshes that overlapped the
compaction of earlier ones gave 68,000-98,000. Bulk threads have idle priority, so on the busy machine wall times say little.

**The target is missed by about a third.** Text is compressed twice: LZ4 for the shuffle (18% of a loader's time) and
FSST for pages (15%). First touches of fresh memory cost up to 1.5 µs a row in short loads. The next step is to train
FSST tables on the key sample and encode in the map task, which would remove LZ4 and shrink the shuffle to about the
stored size. It needs a segment builder that accepts encoded values; `shared-symbols.md` reports the result.

No measurable gain: copying cells field by field and inlining the SIMD search (2,720-3,010 ns a row before, 2,800-2,990
after), although the profile showed a store-forwarding stall; and mimalloc's large pages.

## Memory

With `memory_bytes` of 256 MiB a loader's resident size reached 530 MB over five loads and stayed near 450 MB when idle.
The guess was a leak in the budget. It was mimalloc, which purges only while a process allocates: with immediate purging
the peak was 250-290 MB, but system time rose from 1-2 s to 6-7 s a load. So a loader purges once, a few seconds after
its last load. It then keeps about 24 MB, against 4 MB before its first load. Peaks were 1.3-1.5 times `memory_bytes`.

## Failures

- Tasks carry everything they need and run in rounds: map what is missing, then build what is missing. One rule covers a
  dead, paused or restarted loader: its outputs are forgotten.
- A repeated map task must give the same rows, so sequence values are assigned per split after a counting pass, and each
  attempt's text checksum must equal the first's.
- Health checks on a separate connection seemed enough. The simulator found, in 2 of 2,000 seeds, a loader that lost
  power and restarted before its first check, while the driver waited on the half-open task connection. That connection
  is now checked too.
- Random faults never lost an object's only copy in 300 seeds, so that path has a scripted simulation.
- With a fixed 15 s fetch timeout, the cluster test with a paused loader took 33 s. Build tasks now check a slow source's
  health instead.
