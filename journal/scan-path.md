# The scan path

Two problems: analysts expect PostgreSQL's answers character for character, and the six-query mix should reach
20 million rows per CPU-second, page servers included.

## PostgreSQL's semantics on DuckDB

`scan-translator.md` describes the design that replaced this one.

| Option | Verdict |
| --- | --- |
| Set DuckDB's compatibility options and document the rest | `avg` and numeric division would be `DOUBLE`, so query 2 could not match. Not built |
| Rewrite PostgreSQL's parse tree and deparse it | Every query would depend on the deparser's parentheses, and the rewrites need types. Reasoned only |
| Edit tokens, rewrite a few nodes of DuckDB's tree, and replace overloads and casts in its catalog | Chosen: DuckDB's binder picks the overloads, so no second type checker is needed |

**Numerics.** DuckDB's `DECIMAL` has one scale per column; PostgreSQL's `avg` chooses one per value. So there is an own
type: a BLOB of the memcomparable key followed by the text. Sorting, `min` and `greatest` work on the bytes, and a
collation callback strips the text for equality. `sum` of `bigint` or `numeric` returns it too, because DuckDB's source
drops fractional digits when it unifies a `DECIMAL(38, 0)` with another scale. Columns of up to 18 digits stay
`DECIMAL`, so the type costs time per group and not per row. Set operations ignore the callback, which is the remaining
gap.

**Time zones.** ICU is not loaded. Casts are bound with the session's zone, and in UTC they are a multiplication or
nothing.

**Wrong guess: that the traps were few.** After the first 146 comparisons with PostgreSQL passed, about 80 more
expressions showed silent differences: `substring` with a negative start, `format`, `regexp_matches`, `percentile_cont`
of a `DECIMAL` (5 for 5.5), the epoch of an interval, and `to_json` of the new type. `->` rounded
12345678901234567890.50. Functions are now admitted by a list, string functions and `extract` reuse the primary's code
row by row (slower; not measured), and the jsonb operators copy text.

**A DuckDB bug.** `t + interval '1 day'` and `t + interval '24 hours'` in one select list gave the same value across a
daylight saving change. The constants compare as equal, so the optimizer merged the expressions. Both merging passes
are disabled.

## Speed

10 million rows, warm caches, one worker thread. The machine was shared (load average 90 to 130), so the figures are
the worker's CPU milliseconds: each a median of 3 runs, with the variants alternating. Each row switches off one change.

| Change | Query | Without | With |
| --- | --- | --- | --- |
| Dictionary vectors handed to DuckDB | 1 | 568, 653, 665 | 319, 326 |
| Inlined `date + integer` and month truncation | 2 | 521, 665, 602 | 346, 445 |
| Array join for consecutive keys | 4 | 1103, 1112, 831 | 532, 530 |
| `LIKE` pushed into the scan, so that later columns are decoded for fewer rows | 5 | 1523, 1704, 2084 | 517, 550 |

The array join was a surprise. The profile of query 4 showed a hash join although `voyage_id` is dense: DuckDB 1.4.3
requires `count <= max - min`, which consecutive keys miss by one. An optimizer rule raises the observed maximum.

The whole mix, with page servers, went from 15.1 to 20.6 million rows per CPU-second with that rule and vectorized
conversion loops, whose own gain was not measured. Later sets under more load gave 16.9 and 14.9 million. DuckDB on its
own file was not run beside it.

DuckDB's wait for a result spins while other threads hold the tasks (read in its source), so the calling thread runs
its own loop and sleeps.

## What the profiles leave

`scan-cpu.md` continues from this list.

- Page servers: 31% of their time in queries 1 and 5 is `memmove`. A batch is copied when it is built, serialized and
  framed.
- Query 4: 45% hashes the joined `trade_lane` strings. Aggregating by `voyage_id` before the join would avoid it.
- Queries 3 and 6: about 30% is hash-table lookup on small integers. Exact column bounds from the page servers would let
  DuckDB aggregate in an array.
- Query 5: `LIKE` runs on decompressed strings.
- A simple query pins a position twice and binds twice, once to describe and once to run.

## Leases and the gateway

One lease per worker, at its oldest pinned position, keeps renewal off the statement's path. A session can pin a
position whose history is gone, and the refused renewal would let the other sessions' history expire, so a refusal is
followed by a lease at the next pin.

The gateway sends a cancel request to every node of the role instead of remembering keys, so a restarted gateway needs
no state. It probes a node before each connection, because the kernel accepts connections for a stopped process.
