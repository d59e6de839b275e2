# Speed gaps to PostgreSQL

Times are medians of three from `bench/measure_schema_changes.py`, for a million rows, on a shared machine. The versions
before and after a change ran at the same time. [COPY](copy-on-the-primary.md) has its own entry.

## INSERT ... SELECT

A key that is not above the table's greatest key needs a page server's answer, and each row waited for its own. The
statement's input now passes through the prefetch node of joins, which looks up 64 keys at once. Deferring the duplicate
check instead would have changed the order of errors.

| 10,000 rows, ms | Before | After | PostgreSQL |
| --- | --- | --- | --- |
| Primary key and one index | 988 | 104 | 95 |
| With a `CHECK` and a foreign key | 1,200 | 166 | 162 |
| With a `UNIQUE` as well | 1,396 | 369 | 345 |

## Wrong guesses

- `ADD PRIMARY KEY` (4.3 s) and `CREATE INDEX` (1.8 s) were suspected of fixed waits. They had been timed on a saturated
  machine, where loaders at idle priority get little CPU. With free cores the same code takes 0.39 s and 0.48 s, against
  PostgreSQL's 0.22 s and 0.43 s.
- For a cascading `DELETE`, prefetching the child rows of a batch of parents gained nothing (109 ms before and after;
  214 and 163 ms on the small table) and was removed. Each parent still makes its own range request. Reusing the batch's
  index entries would avoid that, but they must then reflect the writes of earlier referential actions.

## What remains

A full scan on the primary takes 0.9 microseconds per row. Its profile is flat, with no function above 8%: the page server
decodes and serializes a batch, then the primary copies and decodes it, and the two do not overlap. Reading one batch ahead
has not been tried.
