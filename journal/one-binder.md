# One binder for both endpoints

Code: `src/sql/binder`, `src/duckdb_adapter/translation`. Tests: `tests/sql/analytic_queries.sql`,
`tests/cluster/test_scan_shapes.py`, and the random comparisons.

The two endpoints shared the binder of scalar expressions, but each had its own for `FROM`, names, grouping, windows,
subqueries and `WITH`. Every rule existed twice, and the features differed. The primary creates views, so a view could not
hold `ROLLUP` or `stddev`. A scan with one of those and a shape that DuckDB gets wrong had no executor at all.

| Option | Verdict |
| --- | --- |
| Let `CREATE VIEW` bind with the scan's binder | Keeps both binders, and the gap between the executors. Reasoned only |
| Build DuckDB's logical plan from the bound tree | Its binder also decorrelates subqueries, and its plan classes are no stable interface. Reasoned only |
| Print the primary's bound tree as SQL, and extend that tree with the analytic forms | Chosen |

## The translator

The bound tree is made for the row executor: every key and every input of an aggregate is a projection into a slot. The
translator substitutes those projections again, so it prints the same expressions as before, and keeps its allow-list of
shapes. Three things in the tree did not suit it:

| In the bound tree | Remedy |
| --- | --- |
| `IN` and `EXISTS` become semi joins while the query is bound | `BindOptions::is_for_planner` turns that off, with the planner's limit of 64 joined relations |
| An aggregate's argument is cast to the type of the row executor's state, such as `numeric` for `avg(int)` | `AggregateCall::operands` keeps the written form. Undoing the cast would fail for folded constants |
| A set operation casts the targets of its operands in place | `SELECT DISTINCT` casts after it has removed duplicates: two `bigint`s can be one `float8` |

A volatile projection must not be substituted twice, so its second use sends the statement to the row executor.

`EXPLAIN` of the six analyst queries and of the 22 TPC-H queries has the same operators and expressions as before. Only
the labels of two columns of query 15 differ. Binding and printing, for `Parse` and again for `Execute`, were 8% of a
worker's CPU for the analyst queries and `SELECT 1` on empty tables.

Of PostgreSQL's regression statements, the primary now answers 167 more and the scan endpoint 12 more with equal rows.

## The row executor

It hashes each row once per grouping set, and overwrites the keys that a set lacks with NULL. That is safe only for a
slot which the query owns, so a column of an outer query is refused as such a key. The floating-point statistics use the
same states as DuckDB's aggregates (`moments.h`). An overflow is now a flag that the result reports, because the two
executors signal errors differently. The random generators now draw the analytic forms for the primary too.

## Columns that only the outer query guards

`SELECT CASE WHEN b <> 0 THEN r END FROM (SELECT b, a / b AS r FROM t) s` failed on both endpoints.

| Option | Verdict |
| --- | --- |
| Start again on the row executor after the error | That executor computed the column for every row too |
| Merge every simple subquery into its parent, as PostgreSQL does | Changes all plans, and needs placeholders under outer joins. Reasoned only |
| Move only the columns with a partial operation into the parent, over added operand columns (`deferred_columns.h`) | Chosen. It is in the binder, so both executors get it |

Under an outer join only a strict expression moves, since any other would not be NULL for a missing row. An overflow of
`+` or `*` does not count as partial, so such a column is still computed for all rows, and TPC-H keeps its plans.

## A correlation that stayed a cross product

`(SELECT count(*) FROM generate_series(1, 100000) n WHERE n % 10 = o.k)` compared every pair. The guess was that DuckDB
makes no hash join of a condition that can fail. In fact it puts the cross product with the outer values below the
projection of a sole `FROM` item, and moves no such condition through a projection. The translator adds a second item
of one row, above which the product then stays.
