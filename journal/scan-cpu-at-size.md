# The CPU of scans at 600 million rows

**Problem.** Workers spent 29 ns per scanned row on 28 machines, against about 12 for the same queries on a small table, and the slowest query took 76 s where the mean was 28.

## Where the time goes

- **Query 3 on the workers.** With 100,000 customers it costs 14 ns a row, and with 3 million 45 to 80, of which the scan is 4. The rest is cache misses: two for each row in the partial table, and more in DuckDB's
  final table. So it was expected to be the slowest query while workers are the limit. The night's report has no time for each query.
- **Query 5 on the page servers.** Its filters were about two thirds of their scan threads' user time on separate machines. The other queries cost 2 ns a row, 4 with bookings, and 7 at a position that is up to a minute old.
  That profile is flat: keys of recent runs take a quarter, and the handling of requests a third.
- **In a traced night** the governor held each page server at 0.5 to 1.5 cores and often at 8 to 70 MB/s, while worker hosts were 34-61% idle. Workers received 0.5 to 1.7 bytes per scanned row, and 2 to 2.7 after two refreshes, because
  their caches hold 11 of the narrow columns' 25 bytes a row. For 50 s the analysts got at most about 0.3 billion rows/s, so there any query could be the slowest.

## Changes

The 32-core machine had a load average of 40 to 110, and one executable's figures varied by a fifth. Runs alternated.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Exchanged states are merged in a partial table | 60 million rows, 8 workers, 75,000 groups in each bucket; ns a row | 73 | 62 |
| | The same with 375,000 groups in each bucket | 77 | 77 |
| | A grouping whose exchanged rows hardly repeat | 100, 111 | 130, 114 |
| That, with large tables that double, and vectorized encoding | 75,000 groups, four queries at once | 54, 63 | 50, 53 |
| | 375,000 groups | 68, 80 | 70, 70 |
| Prefetching the sizes of strings, and the tested strings | Share of the two functions in query 5's profile | 26% | 22% |
| Several strings in a vector; dictionaries searched as one text; codes tested in registers; unmasked loads in unpacking | `storage_benchmark ... filters`, ns a row | 5.9 | 5.2 |
| | Query 5 on page servers | 20.2, 20.1 | 17.6, 16.8 |
| One-byte codes in a lookup join | Share of `read_column` in a worker's profile, on separate machines and with different mixes | 3.4% | 1.5% |

The workers' totals for queries 1 to 4 on a small table did not change beyond the noise. On separate machines the page servers took 5.2 ns a row of the mix before the last two changes, and 5.1 and 4.1 after, in windows of 16 s whose mixes differ.

## What gained nothing

| Attempt | Result |
| --- | --- |
| Sending every row once a partial table has 1 MB | 47 ns against 50 with an unlimited table, and 72 against 75, for several times the exchanged bytes |
| Huge pages for large partial tables | 75 and 84 ns without, 77 and 71 with. Page faults fell from 12% of the profile to about 5% |
| Prefetching the first 4 KiB of the next page's chunks | None. The wrong guess was that a page has 180 rows; it has 1,024 |
| Prefetching the next page during the tests of this one | None |

## What stands in the way

No function has more than a tenth of the workers' profile, and a grouping with millions of groups pays about 10 ns for each cache miss even when it is prefetched. A second, local partitioning would make the final
tables fit the cache, but costs about as much as the misses that it saves. Query 5 reads whole rows, 86 bytes each, whenever a refresh or a merge has replaced its segments, because not all of its columns have a copy.

## The slowest query of the last night

With all of these changes and those of `scan-balancing.md`, one night on 28 machines scanned 1.08 billion rows/s. The median query took 17 s and **the slowest 83 s, which misses 50 s.** Under one fragment a second was abandoned until the
analysts stopped.

The guess of query 3 was wrong there. Six analysts finished their first query after 84 s and their next after 4 s, which identifies query 5 followed by query 6. Seven more, whose query began 52 s before that, finished in the same second. So the
slowest query is the first pass of query 5 over cold caches, during both refreshes. It needs 52 GB of whole rows, and more for the refreshed ones. Scans read 118 GB in those 84 s, about 115 MB/s on each page server, whose disks were 19-32% busy.
Whether the governor's disk limit or the servers' three disk slots set that rate was not traced, and the slot queue puts narrow reads first. Column copies of all its columns would cut the pass to 23 bytes a row, at the price of stored bytes.

## Other queries

`bench/measure_tpch.py --scale 1`, which has one worker, alternating twice. Its geometric mean of CPU over DuckDB's was 1.06 and 1.03 before and 1.04 and 1.03 after when warm, and 1.30 and 1.38 against 1.34 and 1.41 when cold.
