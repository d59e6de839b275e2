# The CPU of the map phase

**Problem.** At test scale a load costs the loaders 6.7 µs a row, of which map tasks take 3.2-4.4. Once [loads have their share](worker-shares.md), that sets the length of the map phase.

**Method.** These virtual machines have no performance counters, and one program's CPU time varied by up to 80% within minutes, probably with the core's other hyperthread.
So both versions ran in one process, in turns on the same input, where a table does not say otherwise.

## Where the time goes

One task of 45 MB of shipments for 600 partitions took 1.8-2.7 µs a row with the old tokenizer. The limits are estimates for the 2.0 µs case, from the least instructions that each step could need.

| Step | Share | Limit, ns a row |
| --- | --- | --- |
| Symbols of 7 columns: 37 codes | 26% | 300 |
| Transposing rows into the shuffle's columns, packing and LZ4 | 19% | 150 |
| Writing the row format, and copies | 15% | None, if columns are written from cells |
| Tokenizing 480 bytes | 12% | 80 |
| Converting 27 fields, and dictionary codes | 10% | 120 |
| Keys and partitions | 7% | 50 |
| Reading, checksums, UTF-8, and the rest | 11% | 100 |

So the task is at about 2.5 times its limit, and no step holds much of the difference.

## The tokenizer

It used to branch on every delimiter and quote. Now the parity of the quotes masks those inside quotes, 64 bytes at a time, and the fields are cut in a second loop.
The old and the new one agreed on 1.5 million random texts in all syntaxes, including their errors.

| ns a record | Before | After |
| --- | --- | --- |
| Shipments | 350 | 264 |
| 13 fields, 12 of them quoted | 210 | 111 |
| 41 unquoted fields | 444 | 242 |
| One field of 10 KB | 1,439 | 1,127 |
| Two integers | 27 | **42** |

That is 4% of a map task for shipments. The last row loses because each record starts a new block; such a row costs about 500 ns in all.
The first version gained nothing: GCC assembled a field's two flags on the stack, and the load of both waited for the separate stores. A second one was 2.5 times slower on long fields, until it skipped blocks without special characters.

## What was not kept

**Columns from cells** (`bench/experiments/column_buffer.patch`). A task keeps its cells by column, and gathers each partition's groups from them, so no row is written or parsed. The blocks decode to the same bytes.
The estimate was 23% of the task. The gathers miss the cache instead, and each cell's encoded size is still needed.

| Split; partitions | 1 MB; 4 | 8 MB; 20 | 45 MB; 20 | 45 MB; 600 | 96 MB; 3,000 | Two integers, 8 MB; 20 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU time over that with rows | 0.91 | 0.91 | 0.97 | 0.93 | 0.96 | 0.88 |

Whole loads on four loaders of two hosts, with that patch and the tokenizer's second version, alternated three times with 8c477ea6 on each of two machines. The loaders' mean CPU time, in µs a row:

| Input | Before | With both |
| --- | --- | --- |
| 3 million shipments | 4.22 | 3.96 |
| The same as Parquet | 8.19 | 8.62 |
| 50,000 shipments | 5.9 | 6.3 |
| 1,000 shipments | 17.9 | 17.4 |
| Two integers | 0.48 | 0.52 |
| 199 columns | 14.5 | 13.8 |
| 199 columns, nearly all NULL | 11.3 | 10.6 |
| Rows of 100 KB | 1,173 | 1,253 |

Parquet does not use that tokenizer, so its loss is the patch's. A gain of 4% on one input and a loss on another do not pay for a second path of 200 lines, which a shuffle within one host cannot use.

**A fourth attempt at symbol encoding** (`symbol_filter_avx512.patch`). One gather from a Bloom filter tests all 16 prefix sizes, so the first probe nearly always succeeds, and four strings advance in turns. The codes are the same.
In alternating processes it took 453-485 ns a row against 564-578 on one machine, and 712-912 against 641-721 on another. It probably wins only while the other hyperthread is idle, and a busy worker host has none.

**Reading ahead.** Input was partly read from disk at test scale, but only 0.6 of 58 busy task threads waited for it.

## Before the first map task

Planning took 0.1 s for 2 million rows in 4 files on four loaders: 12-25 ms to list and open, 31 to sample, 35-53 to train symbols. It took 0.3 s on six hosts, and 1.0-1.5 s of 57-136 at test scale, which was not divided further.

Many files were the bad case. The loader and the driver each compared every file with all earlier ones, to find copies. With an index in both, a load of 40,000 files of 5 rows took 14.0 and 12.2 s, and 22.1 s between them without it.
One loader of each host still describes its files one after the other, at about 0.15 ms each, and each file is a task that spends 0.4 ms on parsing the dictionaries.

## What stands in the way

The tasks are bound by instructions, in a dozen functions of which only symbol encoding exceeds an eighth. Parquet costs twice as much as CSV, and its profile is flatter still: decompression, printing, spooling and parsing
each take 2-6%. Typed input would save the last three, but [needs a second kind of split](warehouse-files.md#what-parquet-costs).
