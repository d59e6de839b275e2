# Choosing an index while a scan runs

## Problem

The primary ranked indexes by the number of matched columns. With indexes on both `state` and `author_id`,
`state = 'open' AND author_id = 5` read whichever came first, so adding an index could turn 10 rows into the whole table.
`OR`, a second sort key, `min` with `max`, and `GROUP BY` under `LIMIT` always read the whole table.

## Options

1. **Statistics and a plan per set of parameters.** Literals become parameters, so every plan is generic, and each
   statement with two usable indexes would pay for a check of its parameters. Statistics are also blind to a
   transaction's own rows, and to correlation: nothing says that the open tickets are the newest ones.
2. **Count each index's entries before the scan.** Exact, but one more round trip for every execution.
3. **Read the other indexes alongside the scan** (chosen). A scan of up to 32 rows never looks at them. A longer one reads
   three entries of each for every row of its own. An entry costs far less than a row, which needs a lookup.

When an alternative ends, its rows are converted to entries of the scanned index and sorted, and the scan continues on
those. So the rows and their order do not depend on whether or when it switched, and no node above it has to know. The
same mechanism decides between "follow the order and filter" and "filter and sort" under `LIMIT`, which statistics get
wrong when the matching rows are at the far end. An `OR` is an alternative made of several searches.

The cost: a `SERIALIZABLE` transaction has also read the probed ranges, so it can get a `40001` that the best index
alone would have avoided. The constants 32 and 3 were reasoned, not swept.

**A regression.** Subqueries among a scan's keys run before it. As operands of an `OR` they then raised errors that the
earlier operands had avoided, which a test of the scan endpoint found. Such an `OR` now uses no index.

**Parameters that hide an index.** `state = $1` cannot prove a partial index's predicate, and `LIKE $1` has no known
prefix. The first tests missed this, because `EXPLAIN` keeps literals as constants. Such a statement is planned for each
execution, as PostgreSQL's custom plans are. Computing a prefix range at run time was rejected: a pattern that starts
with `%` would then read the whole table through the index.

**The order of conditions.** `ON` conditions now come before those of `WHERE`, and conditions with a cast that parses, a
division or the like come last, the cheapest first. Sorting all of them by cost, as PostgreSQL does, would have moved a
cast before an expensive guard in queries that work today.

## Measurements

`bench/measure_orm_queries.py`, 500,000 tickets, CPU microseconds of all nodes per execution, one run each on a busy
machine. The run of 2a53569f ended at the next query with `53200`.

| Query | PostgreSQL | 2a53569f | With alternatives |
| --- | --- | --- | --- |
| By key | 43 | 138 | 175 |
| By parent | 48 | 410 | 409 |
| Parent and state | 87 | 5,370,000 | 701 |
| Parents, not closed | 63 | 4,050,000 | 745 |
| Rare state in a team | 65 | 589 | 730 |
| Newest open | 48 | 4,790,000 | 744 |
| Newest of a team | 3,365 | 1,967 | 2,755 |
| Author or assignee | 116 | 918,000 | 672 |

It does nothing for the order of a join: six of the benchmark's ten joins still cost 800 to 23,000 times PostgreSQL's CPU.

## After the range cache

The same benchmark on d9cef28c's changes on 429d948c, one run each at load 55 to 90. Two runs of one query differed by up to four times, so only the pattern counts.

| Ratio to PostgreSQL's CPU | Default | `disable_read_confirmation` |
| --- | --- | --- |
| Queries above 3, of 24 | 19 | 2 |
| By key | 6.0 | 0.5 |
| Author or assignee | 3.7 | 0.9 |
| Count in a team | 44.6 | 19.5 |
| Join, selective parent | 4.4 | 7.2 |

The guess that plans were the main gap was wrong. The benchmark has one client, so each statement pays for a whole round of [read confirmation](read-confirmation.md), 200 to 400 µs on the
primary and the log nodes together. Concurrent clients share a round; that was not measured here. The two others read about 500 rows from a row cache that is too small for the table. PostgreSQL counts from its index
alone, whereas SideDB must check each entry against its row.

One gap was a bug: the first read of an alternative asked for up to 4,096 entries, and the range cache serves at most 512. With a first limit of 256, a repeated `OR` makes no request to a page server.
On 100,000 tickets, three alternating runs gave 773, 641 and 772 µs before and 328, 449 and 237 µs after. "Parent and state" gave 483, 550 and 478 against 458, 378 and 733, which is no gain. The two
builds also differed in other commits.
