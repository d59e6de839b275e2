# Joins, subqueries and views on the primary

## Problem

The primary ran single-table statements. Applications and catalog queries need joins, subqueries and `WITH`. There are no
statistics, every range read is a request to a page server, a statement fails after 100,000 rows, and the booking
statements must not get slower. The options without numbers below were only reasoned about.

## Design

**Bind, then plan.** Building nodes while binding cannot move a condition into a view. A query is now bound to blocks in
which every value has its own slot, so an expression is valid wherever its slots are set.

**Pushdown instead of pull-up.** PostgreSQL flattens simple subqueries, and then needs placeholders for expressions below
outer joins. Here a subquery always computes its own slots, so an outer join just sets slots to NULL. Join conditions are
pushed into it, also through `GROUP BY`, which PostgreSQL does not do. The cost is that a view's tables stay adjacent in the
join order.

**One join operator.** Every join but a full one is a nested loop, whose inner side is an index scan or a hash lookup. A hash
table records the outer values that it was built for, and is rebuilt when one changes. So a correlated subquery without an
index, and every catalog join, is linear without a rule for decorrelation.

**An index whenever one matches.** With assumed sizes, comparing total costs would choose a hash join for a scanned small
table and an indexed large one, and then exceed the row budget. The opposite mistake costs a small factor.

**A subquery is a function call** whose arguments are its outer columns. The evaluator, the grouping check and pushdown need
no case for it.

**A statement's own writes.** Buffering the input does not protect subqueries in `RETURNING` or data-modifying `WITH`.
Command numbers in the engine would cost every write. Only a plan that scans a table that it also writes keeps the replaced
rows, and its scans overlay them.

**Views** store their text and the ids that its names denoted. Qualifying the names in the text would need a rewrite for
each rename, and libpg_query's deparser omits some parentheses. Literals are read in UTC, because the text has no time zone.

## Measurements

`bench/measure_queries.py`, 40,000 orders, best run in ms. The machine was overloaded (load 60 to 130 on 32 cores), and the
columns are separate runs, so only large factors count.

| Statement | PostgreSQL | First version | Second | Third |
| --- | --- | --- | --- | --- |
| Correlated count for 50 rows | 0.14 | 3.2 | 0.61 | 0.91 |
| `NOT EXISTS` for 500 rows | 0.52 | 11.6 | 3.2 | 3.1 |
| Moving sum of 100 rows | 16 | 127 | 60 | 46 |
| Sum of all orders | 2.6 | 74 | 49 | 14 |

- The second overlaps the reads of correlated subqueries as those of joins, aggregates a moving frame as a suffix and a
  prefix, and lets scan batches grow from 256 to 2,048 rows.
- Wrong guess: that round trips dominated a table scan. Larger batches gained little. The profile showed the page server
  decoding a page's string offsets again for every row; the third version decodes up to 128 rows together.
- What remains is one request for each range. A request with several ranges was not tried.

Instructions per execution under callgrind, with the unit tests' in-memory engine and statements shaped like those of the
bookings. The last column also includes the constraint checks and session settings that were added in between.

| Statement | Before joins | First version | Now |
| --- | --- | --- | --- |
| `SELECT` by key | 8,395 | 8,562 | 8,090 |
| `UPDATE` by key | 14,555 | 14,718 | 14,272 |
| `INSERT` | 14,496 | 14,491 | 14,619 |
| 10 rows through an index | 84,878 | 86,095 | 85,495 |
