# IN, BETWEEN and equal expressions differed from PostgreSQL

**Found** by a model tester of values. `IN` compared `real` values in another type, `$1 BETWEEN` two types failed, two
volatile calls shared a value, and several rows of `VALUES` drew sequence values in another order.

**Cause.** The binder merged expressions without regard to volatility or to the type of a relabeled column, and
simplified PostgreSQL's rules for these constructs.

**Fix.** It follows those rules. A parameter that stands for a literal still may not have two types, so that statement
is planned with its literals.

**Test.** `tests/sql/operand_types.sql` and `tests/sql/repeated_evaluation.sql`.
