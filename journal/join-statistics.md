# Statistics for the order of joins

## Problem

[Alternatives](index-selection.md) repair the choice of an index within one scan, but a join that starts at the wrong
table has already returned rows when that shows. With assumed sizes, `is_active = true` looked as selective as
`author_id = 5`.

## Where the numbers come from

1. **Sketches and frequent values in each segment.** This was the first plan. It changes the segment format, costs CPU
   in every load and merge, and a refresh, whose run overlaps the old one, would count each row twice. Not built.
2. **The page indexes that segments already have** (chosen). Page servers could already return evenly spaced keys of any
   map. For an index those are an equi-depth histogram, in which a frequent value is the prefix of several keys. 16 reads
   of 32 entries at those keys show how often each prefix changes, which gives the entries per value. The same reads on
   the table give distinct counts for the other columns. A load pays nothing.

Its limits: a value rarer than one of 256 buckets cannot be told from an absent one, stale index entries count, and
columns without an index have a distinct count but no frequent values.

Each event loop samples for itself, in the background. A sample lasts 300 times as long as it took, from 1 to 60 s. A
statement waits up to 250 ms only for a table's first sample, or for a small table's after a pause.

## Cached plans

Literals become parameters, so a plan never saw a value. Planning every execution would cost more than most joins. A join
therefore keeps up to four variants, each with the searches that it estimated. An execution repeats those estimates, a
binary search each, and takes the first variant whose estimates hold within a factor of 4. That covers skewed parameters
and grown tables with one rule. A join that starts at a single row and multiplies it only once, as the bookings' do,
has no variants and samples nothing. Variants are not counted against `memory_bytes`, so statements above 1 MiB keep none.

A table that looks small still costs 1,000 rows to scan. Otherwise a test that fills a table inside its transaction
would get a hash join over rows that no sample can see.

## The scan endpoint

DuckDB knew only row counts, and joined two copies of a dimension on `country` before the fact table: 400 million rows
that it had estimated at 40,000. It now gets a distinct count for the first column of a primary key and for columns with
up to 256 values, in queries over three tables or more. 512 sampled rows cannot tell 200,000 values from 6 million, and
DuckDB divides by the greatest count in a join, so it gets none for the others. Each sampled run counts a value once,
since neighboring rows share values. That join went from a timeout to 0.08 CPU-seconds. Twelve TPC-H queries at scale 1,
one run each, kept their warm ratio to DuckDB (geometric mean 0.81 before, 0.79 after); sampling adds about 20 ms of CPU
to a cold query (1.00 before, 1.05 after).

## Measurements

`bench/measure_orm_queries.py`, 500,000 tickets, CPU microseconds of all nodes, one run each on a busy machine.

| Join | PostgreSQL | 2c882878 | With statistics |
| --- | --- | --- | --- |
| Selective parent | 1,110 | 10,600,000 | 5,192 |
| Newest | 143 | 5,170,000 | 644 |
| Range | 247 | 558,000 | 501 |
| Label of an author | 117 | 272,000 | 626 |
| Newest with a label | 370 | 320,000 | 4,394 |
| Exists a label | 99 | 297,000 | 1,147 |
| Selective child, already right | 84 | 498 | 412 |

Over all 24 queries the ratio to PostgreSQL is now 0.7 to 25, and above 3 for 19. What remains is not the plan: each range
read is a request to a page server, and `count(*)` over an index reads every row, because an entry may be stale.

## Outdated statistics of a small table

Statistics last 300 times as long as their sampling took. On a busy machine, sampling a table of one row waited for over 100 ms, so the plan ignored its growth for over 30 s.
`test_prepared_join_follows_growth_and_schema_changes` failed in three of six concurrent runs. Statistics of under 10,000 rows now last at most 5 s, and ten of ten runs pass.
