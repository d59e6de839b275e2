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
