# Exact numerics in scans

Code: `src/types/numeric.cc`, `src/duckdb_adapter/type_mapping.cc`, `translation/expression_writer.cc`, `translation/scale_separation.cc`.

**Problem.** A numeric whose scale is not fixed cannot be a DuckDB `DECIMAL`. It was a blob of its sort key and its text, so each operation parsed its
operands and printed its result twice. Each division also went through arbitrary-precision integers, and found its scale by printing both operands.
In a profile of four such queries, no arithmetic was among the ten most expensive functions.

**Step 1** was three changes, which were not timed separately: division and its choice of a scale in 128-bit integers; the coefficient in binary after the
key; and nested operations on numbers as one routine, including a comparison with a constant, so that only the last result is encoded.

**Step 2.** `sum` and `avg` of `CASE`, `COALESCE`, `+`, `-` and `*` over `DECIMAL`s become a sum at the largest scale, and a `max` of each row's scale. That
existed for a plain `CASE` only.

CPU seconds of the workers and page servers for 1 million rows, warm, in three alternating runs on a machine at load 57. All answers were equal.

| Query | Before | Step 1 | Step 2 |
| --- | --- | --- | --- |
| `avg(price / container_count)` | 0.78-0.83 | 0.31-0.36 | 0.31-0.33 |
| `WHERE price / container_count > 500` | 0.67-0.77 | 0.26-0.27 | 0.27-0.31 |
| `GROUP BY floor(price / 500) * 500` | 0.96-1.05 | 0.48-0.55 | 0.42-0.52 |
| `sum(round(price / nullif(weight, 0), 2))` | 1.53-1.70 | 0.52-0.69 | 0.54-0.59 |
| `price / sum(price) OVER (...)` | 0.79-0.91 | 0.42-0.52 | 0.44-0.46 |
| `sum(coalesce(price, 0))` | 0.22-0.24 | 0.18-0.23 | 0.02-0.04 |
| `sum(coalesce(price, 0) * 1.21)` | 0.41-0.48 | 0.33-0.37 | 0.03-0.04 |
| `sum(price * CASE currency ... END)` | 0.29-0.31 | 0.20-0.25 | 0.03-0.05 |
| The control, a product of fixed scales | 0.01-0.02 | 0.01-0.02 | 0.02 |

**Trap.** The rule that turns `sum(a * b)` of wide operands into one aggregate recognized the routine by its top operator and two inputs. A fused
`(a / b) * 2` has both, so the rule now also requires plain operands.

**Left.** A division still costs about 300 ns per row, most of it for `Value`s and for the digits of the sort key, which a sum does not need. A vectorized
division of two `DECIMAL`s into a pair of coefficient and scale, which `sum` and `avg` accept, should reach 20 ns.

## A prototype

`bench/experiments/key_lists_and_summands.patch` has three changes to scans, which had too little testing to be merged. CPU seconds for 5 million rows, in two alternating runs:

| Change | Query | Without | With |
| --- | --- | --- | --- |
| The argument of a `sum` or `avg` gets no sort key, and a quotient's scale is chosen in 64 bits; not measured apart | `avg(price / container_count)` | 2.44, 2.51 | 1.81, 1.55 |
| A list of up to 32 primary keys becomes one range for each | `WHERE booking_id IN (5, 2500000, 4999999)` | 0.20, 0.22 | 0.010, 0.011 |

Only the Parquet tests and a part of `test_scan_shapes.py` ran with it. Its new case with `sum(DISTINCT ...)` has the right rows, but fails because it runs on the row executor.
