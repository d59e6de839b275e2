# A sum with a parameter crashed the scan worker

**Found** by a model tester of SQL. `SELECT sum(price * $1)`, `avg` of the same and `sum(NULL::numeric)` ended the worker. Offloaded from the primary, one statement ended
every worker in turn. Release 0.3.0 ran it.

**Cause.** `make_mixed_scale_sum()` rewrites the sum of a numeric of varying scale as the sum of a `DECIMAL`, and calls `make_aggregate()` again. A NULL came back
from `separate_scale()` unchanged, so the rewrite never ended. While a statement is described, every parameter is NULL.

**Fix.** The rewrite applies only if its result is a `DECIMAL`. `make_aggregate()`, `translate_expression()` and `write_expression()` also check the depth of the stack, so
another rewrite without an end would give `54001`. Five kinds of expression at depths of 200 to 900, and chains of up to 149 views with 300 additions each, have the same outcomes
with and without those checks.

**Wrong guess.** A parameter's default that calls its own function looked like a second recursion. `CREATE FUNCTION` refuses such a default.

**Cost.** None. **Test.** The last lines of `tests/sql/mixed_scales.sql`.
