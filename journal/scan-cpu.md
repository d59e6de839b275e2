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
