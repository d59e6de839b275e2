# The scan translator

The first scan path edited tokens, replaced overloads in DuckDB's catalog, and let DuckDB's binder derive the types
(`scan-path.md`). Its manual ended with 14 rows of cases that gave another answer than PostgreSQL, and each batch of new
comparisons had found more. A different answer is a bug, so the question was how to end the series.

| Option | Verdict |
| --- | --- |
| Patch each row with more overloads and casts | DuckDB's binder decides the type of `CASE`, `UNION` and comparisons with no hook, ignores the letter case of names, and accepts `1 = '1'::text`. At least six rows were out of reach. Reasoned only |
| Refuse those cases | `sum(CASE WHEN ... THEN price ELSE 0 END)` would be refused, and recognizing it needs the types anyway |
| Bind with the primary's binder, and give DuckDB a query in which every type is explicit | Chosen |

The choice reverses the default. Before, an operation was DuckDB's unless somebody had noticed a difference. Now it is
the primary's, computed row by row as a *routine*, unless `call_writing.cc` lists it as equal. Names, parameter types,
type modifiers and the SQLSTATEs of invalid statements come from one binder for both endpoints. Describing a statement
no longer involves DuckDB.

**Numerics** are `DECIMAL` while every value of an expression has the same scale, and the exact BLOB otherwise. The
translator adds the key function wherever values are compared, so set operations, which ignored the collation callback,
are covered. A conditional sum is computed at the largest scale and rounded to the largest scale that occurred, which
keeps it vectorized.

**Intervals** became a BLOB with a key too. DuckDB takes `'1 day'` and `'24 hours'` for one value when it merges
expressions or removes duplicate inputs of a correlated subquery. The two merging passes that had been disabled for this
reason are enabled again.

## What random comparison found

`tests/sql/test_random_queries.py` draws expressions for both endpoints, and whole queries for scans. Queries use only
operations that cannot fail, because the order of evaluation depends on the plan; expressions that fail are compared
row by row.

| Finding | Frequency | Remedy |
| --- | --- | --- |
| DuckDB returns a group twice: after a constant one-row chunk, a thread sends whole chunks to one partition | 1 of 6,400 queries, and then 0.5% of its runs; 96% for the reduced query | The method is replaced |
| DuckDB's right semi join ignores inequalities for all but one row of a key | 1 of 20,000 queries | The method is replaced |
| DuckDB's merge join takes `\x` and `\x00` for equal | 3 of 20,000 queries | bytea columns are ordered by a routine |
| DuckDB loses rows when it streams a union inside a union's right operand, with sorted branches | 1 of 1,600 queries | An empty branch turns batch order off |
| DuckDB omits the grand total of `ROLLUP` in a correlated subquery without matches | By hand | Refused |
| DuckDB drops the type of `\|\|` if an operand folds to NULL, which was an internal error | 2 of 16,000 expressions | A cast |
| `greatest` and `least` turn `-0` into `0` | Often | A routine |
| Floating-point output chose a tie (`1e+23` for `9.999999999999999e+22`); NaN constants were unequal in `GROUP BY`; infinite intervals were overflows | Often | Fixed for both endpoints |

The two methods are replaced by defining them in the executable (`duckdb_library.cc`). Avoiding the first bug in SQL
would have needed a wrapper around every grouping key, including those that DuckDB adds for subqueries, and building
DuckDB from patched sources would lengthen every first build. The version check keeps the patches with their release.

Wrong guess: that the duplicate groups were a race in combining the threads' tables. Threads only decided which chunk
came first. The first regression test passed without the patch, because its input was already partitioned by the same
hash.

Not fixed: PostgreSQL removes a strict call with a NULL constant before it evaluates the other operand. The primary
evaluates it, and so may report its error (2 of 12,800 expressions), but never gives other rows.

A second review compared the two replaced methods with DuckDB's public sources. They share only the signatures and the
calls that the interface dictates. The library reaches both through relocations, so the executable's definitions apply.
Older sources use 10 radix bits when asked for 11 or 12, which would disagree with the replacement in a large spilling
join; `RadixPartitioning::Select` of 1.4.3 agreed with it for 9 to 12 bits. With another version no scan worker starts,
so every scan test fails.

## The sign of zero

DuckDB evaluates a correlated subquery once per distinct input, and `0` equals `-0`, so `(SELECT x::text)` gave one for
the other.

| Option | Verdict |
| --- | --- |
| Refuse outer floating-point columns outside comparisons | Would refuse `LATERAL (SELECT x * 2)`. Reasoned only |
| Fail on a row that holds `-0` | A filter can remove that row after it has become the input of its equals. Reasoned only |
| Give each floating-point column a second column of type `BIT`, and let subqueries read only that | Chosen. Relations without such columns, as those of the analyst queries, keep their text |

## Spilling

At 100 MB, `DISTINCT` over 2 million rows with strings failed with 53200 on 1, 2, 4 and 8 threads, while `DISTINCT ON`,
which sorts, spilled. In DuckDB's source, a hash table that spills has 256 partitions per thread, and each pins a block of
256 KiB and another for strings. Neither number is a setting. Sorting for every `DISTINCT` would slow the common case of
few values (reasoned only), so the error stays and its hint names the need.

## Cost

The six analyst queries have the same operators and pushed filters as before. 2 million rows, one worker thread, on a
shared machine; the worker's CPU milliseconds as median (maximum) of 7 runs, with the two builds alternating.

| Query | Before | After |
| --- | --- | --- |
| 1 | 77 (120) | 74 (83) |
| 2 | 90 (95) | 88 (98) |
| 3 | 55 (63) | 52 (61) |
| 4 | 95 (119) | 103 (111) |
| 5 | 125 (139) | 122 (136) |
| 6 | 38 (41) | 34 (44) |
| Conditional sum | 47 (67) | 70 (80) |
| `GROUP BY extract(year ...)` | 45 (51) | 51 (64) |
| `ILIKE` | 43 (46) | 44 (55) |
| `GROUP BY left(commodity, 3)` | 282 (319) | 511 (520) |
| `avg(price::float8 * 2), stddev(price)` | 63 (65) | 241 (250) |
| A filter on `departure_date + interval '20 days'` | 109 (113) | 273 (289) |

So a routine costs about 100 ns more per row than DuckDB's function. Each can get a vectorized form when a workload
needs it; the random comparison then checks that form.

## Wrong answers from DuckDB

Comparison with PostgreSQL's regression SQL and with DuckDB's public reports showed wrong rows for window frames,
correlated subqueries, joins above `LIMIT`, NULL logic, volatile functions and aggregates over sorted input. Most of them
are also in DuckDB 1.5.1, and a third remain without its optimizer.

| Option | Verdict |
| --- | --- |
| Upgrade, or disable the optimizer | Neither removes them all, and without the optimizer a join is a cross product |
| Refuse each known shape | A deny-list ends only where the search ends, and it refuses valid queries |
| Allow-lists of optimizer passes and of query shapes, with the primary's executor for the other shapes | Chosen |

**The row executor.** The worker already ran the primary's planner and executor for catalog queries. It now gives them
the snapshot's rows through `ExportRows`, on the page servers' bulk port, so they yield to transactions like any scan.
Every refusal of the translator leads there, which also removed most of the scan endpoint's own `0A000` list. A lookup by
key costs one request, so a map is copied into memory once its lookups have cost as much as the copy would (at most a
quarter of `memory_bytes` for all statements). The executor has one thread, does not spill, and lacks grouping sets and
statistical aggregates; a statement that needs both executors is refused. Running only a subtree there was not tried.

**Optimizer** (`optimizer_rules.cc`). These do not run:

| Pass or rule | Reason |
| --- | --- |
| Equal-or-null | `NOT (a = b OR (a IS NULL AND b IS NULL))` became true for one NULL |
| Move constants | `x * -1 <> -2147483648` became false |
| Removal of the join with a subquery's outer values | Only for a plan in which each such join is a plain equality, and no expression above one can fail. With `<>` it mistook NULLs |
| Join filters below `LIMIT` | Removed afterwards. They changed the counted rows if the build side finished before the scan began |
| Duplicate groups | It merges the keys of different grouping sets |
| `CASE` simplification | `CASE WHEN true` keeps the operands of `COALESCE` from being computed ahead |
| Statistics, filter pull-up, filters into `WITH`, unnest, the other expression rules | No known fault, but no gain on the analyst queries or TPC-H. The table scan reports no statistics |

**Shapes.** `correlation_check.cc` lists the correlated queries that DuckDB gets. `row_order.h` numbers ordered rows for
the aggregates and windows above them. A volatile function stays in DuckDB only in a select list, or once in `WHERE`
behind an `OFFSET 0`. `FILTER` becomes a `CASE` around each argument. A scalar subquery under `CASE` is counted
separately, so that its error is raised only in its branch; one that contains a division or a parsing cast goes to the
row executor. Two more methods are replaced in `duckdb_library.cc`: the comparison of window partitions, and the
detection of correlation, which took every operator above a `WITH` reference for correlated.

**Ordered aggregates.** With `ORDER BY`, DuckDB gives each group of more than 16 rows a buffer of 2,048, so 100,000
groups of 20 rows exhausted 4 GiB. They are now collected unordered, each with a sort key, and the routine sorts each
list. The test runs them in 1 GiB; the lists cannot spill. A correlated `ARRAY(SELECT ... ORDER BY ...)` does the same:
100,000 arrays of 20 elements took 1.6 s instead of about 10 s, in single runs on a busy machine. CPU seconds for a
million rows, from single runs on a busy machine:

| Sorted by | `string_agg`, 100 groups | 200,000 groups | `array_agg`, 100 groups | 200,000 groups |
| --- | --- | --- | --- | --- |
| DuckDB's `ORDER BY` | 0.26 | 0.97 | 0.12 | 0.21 |
| `list_sort` | 0.66 | 0.75 | 0.25 | 0.29 |
| The routine (chosen) | 0.37 | 0.51 | 0.11 | 0.19 |

**NaN in `numeric(p, s)`** (`nan_handling.h`).

| Option | Verdict |
| --- | --- |
| The largest integer as NaN inside `DECIMAL` | Right for comparisons, wrong for every cast and sum. Reasoned only |
| Ask the page servers before each query | One more round trip for every query with a numeric. Reasoned only |
| Start again with the exact type, and ask only if rows must be sent before the scans end | Chosen. Aggregates and short results pay nothing |

**Found by `test_random_shapes.py`,** which uses small integers so that conditions match often: the `WITH` fault above (1
of 80 queries), and an internal error of `sum(x) OVER ()` in 3% of its runs when a thread had no rows. Such a window now
has a constant partition key.

With the fixes, 69,000 random queries had one difference, in which PostgreSQL 17 sorts the NULL of a `CUBE` key wrongly.
The generator favors rare shapes: DuckDB ran about 60% of them, and 8% were refused.

**Cost.** `EXPLAIN` of the six analyst queries and of the 22 TPC-H queries has the same text as before. The worker's CPU
milliseconds for other shapes, on 480,000 line items, as medians of five alternating runs on a busy machine:

| Query | Before | After |
| --- | --- | --- |
| `sum(a * b) FILTER (...)` | 35 | 37 |
| All rows with two numeric columns, including the search for NaN | 69 | 68 |
| `EXISTS` with `=` and `<>`, and no other filter | 38 | 56 |
| `sum(x) OVER ()` | 6 | 26 |
| A correlated `sum` with `HAVING` for each order, now on the row executor | 105 | 646 |

Wrong guess: that optimizer extensions in the `DBConfig` of the constructor are used. DuckDB does not copy them, so the
first version ran without filter pushdown, and only the test of join filters showed it.

## Guarded errors

Of 112 queries with a guard, as analysts write them, 34 failed where PostgreSQL returns rows. DuckDB turns a subquery into
a join, which runs for all rows or even for none, and it short-circuits `AND` and `OR` only where they select rows.

| Option | Verdict |
| --- | --- |
| Count the rows of every scalar subquery, as under `CASE` | Runs each subquery twice, covers only 21000, and DuckDB may still push the check to the subquery's side of a join. Reasoned only |
| Send every statement with a subquery that can fail to the row executor | Any arithmetic can overflow, so TPC-H would move there. Reasoned only |
| Start again on the row executor after any data exception | A real division by zero in a plain aggregate would be reported only after a slow second scan. Reasoned only |
| Start again after 21000, or after a data exception if a subquery has an operation that can fail | Chosen. A statement that succeeds pays nothing |

A second attempt is possible only before the first row is sent, so the errors that can come later are guarded in the
query: an `AND` or `OR` that yields a value gets a `CASE` if a later operand can fail, and a correlated scalar subquery in
such an operand is counted, unless it searches a unique key.

PostgreSQL also merges a subquery in `FROM` into the outer query, so an outer `CASE`, `FILTER` or join can guard a division
in its select list. `one-binder.md` has the remedy.

## The row executor beside other sessions

The worker's sessions share one event loop, which had no time slices. A statement with a slow function on the row executor
ran for 32 s under a `statement_timeout` of 1.5 s, and another session waited 31 s for `SHOW`. Its computation was also
missing from the bulk demand. The loop now has time slices, and a detached thread keeps the idle priority. The loop's
thread must not sleep for the duty cycle, so `StatementPacer` suspends the statement instead, at the executor's yield points
and before each read. These statements take none of the 16 query threads: one that waits for a slow client would keep it.
