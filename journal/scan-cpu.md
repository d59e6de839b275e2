# The CPU of scans

**Problem.** The six-query mix should cost 50 ns a row, page servers included, and at most 1.3 times that right after a
refresh. It cost 68 and 93. Reading 8 bytes a row and decoding them takes about 12 ns (`docs/storage-format.md`); the rest
was DuckDB's grouping (a fifth), copies, checksums and disk reads.

Figures are CPU ns a row on 8-core AMD EPYC virtual machines, with the set-up of `shared-scans.md`. The same binary varied
by up to 40% within minutes, so small changes are given as shares of a profile.

## Grouping

DuckDB 1.4 skips hashing when it groups by one dictionary vector. An optimizer rule now numbers the groups itself and hands
DuckDB such a vector, with several columns combined into a sort key.

| Worker only | Query 1 | Query 2 | Query 4 | Query 6 |
| --- | --- | --- | --- | --- |
| Before | 45 | 47 | 67 | 14 |
| Strings interned in `absl::flat_hash_map`, integer groups too | 33 | 43 | 78 | 22 |
| Short strings compared as four words; integer groups left to DuckDB | 30 | 38 | 62 | 15 |
| Strings prefetched | 31 | 41 | 43 | 15 |

The rows after the first include the AVX2 changes below. The guess for query 4 was mispredicted string comparisons. It was
cache misses: the join's 100,000 strings are scattered over its hash table.

Beyond 19,999 groups the rule only costs. `GROUP BY customer_id, status` went from 102 to 270 ms on 2 million rows, so the
rule leaves out groupings with an `integer` or `bigint` column, which restored 94 ms. Several text columns with that many
groups still pay for sort keys; that case was not measured.

## Smaller changes

| Change | Gain |
| --- | --- |
| XXH3 with AVX2 | From 3.8% of the profile to 1.7% |
| Bit unpacking with AVX2 | From at least 6.7% to 5-6%: little, probably because it is the first to touch a batch's bytes |
| Large RPC payloads queued without a copy, and received without zeroing | From 2.4% to 1.4% |
| Dense integer keys merged through an array, and stamps decoded per page | In the booking night, from 2.3% of the machine to 1.4% at equal scanned rows |
| 16-byte keys merged as integers | Page servers, two wholly overlapping runs of uuid keys: from 68-117 ns to 38 |
| Linear search first for text keys | None: 102-122 ns before, 110 after |

## Result

Alternating runs of 12 analysts on two machines; medians and ranges:

| State | Before | After |
| --- | --- | --- |
| One run, loaded or compacted (8 runs) | 64 (49-77) | 51 (43-67) |
| After a refresh, before compaction (4 runs) | 95 (70-108) | 70 (63-88) |

That is 19.5 million rows per CPU-second, about the target. **The ratio after a refresh is 1.37, and misses 1.3.** A fifth
more bytes are sent, the worker decodes through row selections, and merging keys costs the page server 4-7 ns. Caching each
stripe's selection per set of runs would remove the merge until the next flush; it was not built.

A full export of `shipments` takes 3.8-5 µs a row on the worker, on one thread, and was not changed. `SELECT 1` takes 2-4 ms.

## Beside DuckDB

`bench/measure_scans.py` showed 62-77 ns a row against DuckDB's 82-95 on its own file, at 8 million rows with 12 page
servers. The target is half of DuckDB's. Figures are CPU ns a row, from three alternating runs on one 8-core machine.

**Filters on page servers.** Query 5 sent 23 bytes a row to keep one row in 600. Servers now test bounds and `LIKE`
substrings, cheapest first, and send sparse matches as rows. Adjacent decompressed strings are searched as one text, with
SSE2. The filter turns itself off within a batch if more than one row in 32 passes, because the worker repeats it.

| | Query 5 | Filter on `customer_id` |
| --- | --- | --- |
| Before | 154, 132, 106 | 75, 79, 70 |
| After | 64, 58, 55 | 36, 37, 42 |

The following changes were built together, so their own gains are shares of the profiles before and after.

| Change | Gain |
| --- | --- |
| A partial aggregate per thread, in arrays indexed by group number, replaces the dictionary of group keys. DuckDB only merges states | DuckDB's hash table: from a fifth of queries 3 and 6 to about 1% |
| The batch's buffer is the RPC message's, on both sides | Copies: from 9% of queries 1 and 2 to 5-8%, of a smaller total |
| Chunks are verified and parsed when they are decoded, after a prefetch | Parsing and unpacking: from 13% of query 1 to 5% |
| A row in a page of consecutive keys is computed instead of searched | The merge: from 7.4% of a refreshed query 6 to 3.4% |
| Batches of up to 256,000 rows, and one reader woken per batch | Not measured apart |

| | Query 1 | 2 | 3 | 4 | 5 | 6 | Mean of the six, three runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, medians | 59 | 76 | 79 | 72 | 73 | 29 | 65, 62, 67 |
| After | 49 | 53 | 41 | 55 | 39 | 14 | 43, 42, 42 |
| Refreshed, on another machine: before | 82 | 68 | 78 | 70 | 72 | 35 | 72, 64, 66 |
| After | 48 | 58 | 42 | 50 | 41 | 18 | 42, 42, 45 |

In whole runs of the benchmark, the warm mix went from 1.5 times DuckDB's rows per CPU-second (one run) to 2.55, 2.62 and
2.80, and the cost after a refresh from 1.76 times to 1.29, 1.30 and 1.40. About half of DuckDB's time is query 2's time zone
arithmetic; without that query the first of these runs gives 1.7.

**What is left.** The profile is flat: copies, checksums and wake-ups are each under a tenth. Checksums, parsing and
selections, which are per chunk of 180 rows, are about a tenth together.

- Query 6 costs 2 to 3 times DuckDB's 5 ns, which keeps constant columns as constant vectors from end to end.
- Cold scans read whole rows, so the mix costs about as much as DuckDB's cold one, and query 6 over ten times as much.
- Query 4 spends over a quarter on reading the join's scattered strings. Caching group numbers by the position in the join's
  array would remove that, but DuckDB does not promise that the array is immutable.
- An export encodes its rows on one thread, and was not changed.

## Constants, joins and many groups

CPU ms for 10 million rows, page servers included, on 6 cores of a busy 32-core machine. The changes were built together
and measured in one alternation, so each is listed with the query whose profile it led.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A column whose stripe statistics show one integer is sent as that value, needs no disk read or cache entry, and stays a constant vector through grouping and `sum` | 6, warm | 86 | 38 |
| | 6, cold | 447 | 73 |
| Group numbers of a join's strings are remembered by their position in the join's array. The plan proves that the column comes straight from a hash join, whose array is immutable | 4 | 407 | 256 |
| A batch holds each column of a stripe in one piece; surviving rows are located once instead of per column, and selected with AVX2 permutations; AVX2 versions of the widening loops | 1 | 357 | 280 |
| NULLs are found 64 rows at a time; date functions are inlined | 2 | 420 | 348 |
| One allocation for a block's strings; uuids skip the generic conversion | 8 text and uuid columns | 5,575 | 3,681 |
| Integer bounds count their matches first, which mostly finds none | Filter on `customer_id` | Not measured in this set-up | 71 |

Queries 3 and 5 did not change beyond the noise (264 to 266, and 236 to 273). Converting result rows column by column, and
printing small numerics without 128-bit division, took an export from 6.7 to 3.9 µs a row together with the string change.
`selection-cache.md` and `chunk-cache.md` describe the two caches.

**Millions of groups.** A partial table of 24 MiB reduces nothing when 1.5 million groups arrive in random order, and DuckDB
then keeps every row. The table now estimates the number of groups from the repeats among its first rows, and grows if all
will fit into its share of 37% of `memory_bytes`. Grouping 120 million rows with 2 GiB and 4 threads went from 31 CPU-seconds
and 3.4 GB of spill to 11 and none. The first estimate extrapolated the table's size, whose array of keys does not grow with
the groups, and so refused that case. With 40 million rows and that first estimate nothing was gained (5.9 against 6.8 s).

## Queries that nobody tuned for

`bench/measure_tpch.py` at scale 1 showed the release at 1.78 times DuckDB's warm CPU (geometric mean of 28 queries), and
at 10.9 times on TPC-H's query 1. All figures here are from a 32-core machine with a load average of 30 to 90, so only
ratios mean much. Each row below switches off one change in one build; the figures are warm CPU ms of all roles.

| Change | Query | Without | With |
| --- | --- | --- | --- |
| `sum(a * b)` with more than 38 digits is one aggregate with three 128-bit accumulators, instead of an exact numeric per row | 1 | 1,528 | 236 |
| `+`, `-` and `*` of wide decimals take 64-bit operands, without casts and overflow checks that the precisions rule out | 1, 15 | 647, 77 | 236, 44 |
| A hash join's integer keys, as a bitmap or a Bloom filter, filter the probe side's scan | 3, 4, 5, 8, 17, 21 | 165, 150, 277, 184, 133, 648 | 109, 110, 125, 99, 82, 354 |
| A date compared with `date + interval` becomes a bound | 6, 14 | 48, 101 | 42, 90 |
| Page servers send narrow columns whole unless fewer than one row per KiB matches (two builds) | 6, 14 | 86, 137 | 42, 90 |

The first attempt at the second row left query 1 at 2.3 times DuckDB: it took over a widening cast around a 64-bit
subtraction, and so hid that operand's precision from the multiplication.

| CPU over DuckDB's, one run each | Release | Now |
| --- | --- | --- |
| Warm: geometric mean | 1.78 | 1.08 |
| Warm: TPC-H queries above 1.5 | 10 of 22 | 1 of 22: query 18, at 2.07 |
| Warm: two sums; sums of a table with text keys, and with uuid keys | 3.2; 2.9, 2.7 | 1.6; 2.3, 2.8 |
| Cold: geometric mean | 2.14 | 1.62 |
| Cold: TPC-H queries above 1.5 | 15 of 22 | 5 of 22, at most 2.2; they differ between runs |

What still misses 1.5:

- Query 18 has 1.5 million groups of four rows. They are hashed twice, and each sum becomes an exact numeric for one comparison.
- `count(*)` and the sums take DuckDB 1 to 20 ms, against a fixed 5 ms or more here for the position, the catalog and the requests.
- A cold byte is read, copied to a socket and from it, and verified twice; DuckDB reads it once. That profile is flat.

DuckDB's plans needed no statistics beyond row counts at this scale, so none were added.

## Vectorized loops, and LIKE on compressed strings

The six queries on 10 million rows with two unmerged refreshes, in CPU ns a row of the workers, in a quiet minute:

| Change | Query | Without | With, two runs |
| --- | --- | --- | --- |
| AVX-512 compaction and selection of rows | 1, 2, 3 | 28.0, 33.2, 30.0 | 25.1, 30.0, 27.2; 24.5, 30.7, 26.3 |
| Date arithmetic, casts and month truncation without branches for ordinary dates | 2 | 40.3 | 30.0; 30.7 |

Dense group keys are no longer also kept in the hash table, and a join's strings are prefetched before they are numbered.
Neither was measured apart.

`LIKE '%text%'` now tests pairs of adjacent symbol codes, and decompresses only the rows that may match. The first version
gained nothing, for three reasons. It ran only as a scan's first filter, and query 5 begins with a dictionary-coded column.
Its scalar loop over all rows then cost as much as decompressing the fifth that had passed. And the offsets of the strings,
the dictionary filter and a prefetch of all later columns took as much again. With AVX-512 for the codes and the offsets, page servers spend these ns a row:

| Filter | Decompressing | Screening |
| --- | --- | --- |
| One rare pattern | 53.5 | 10.6 |
| Two patterns, of which the first is in 4% of the rows | 81.1 | 41.2 |
| Query 5, three runs | 32.7, 34.0, 32.0 | 35.8, 36.7, 29.7 |

**Query 5 itself still gains nothing,** so a page is screened only while a fifth of its rows are candidates.
