# A parameter kept its argument's modifier and lost its collation

**Found** by a model tester of SQL. An `anyelement` parameter of a `numeric(6, 2)` column rounded what was assigned to it. A function ignored `COLLATE "C"` on its
argument.

**Cause.** `make_call_frame()` copied the whole type for a polymorphic parameter, and the collation for none.

**Fix.** A polymorphic parameter takes only the type's id. The string variables of a call take the collation of its arguments, and a nested plan is kept only for one
collation.

**Cost.** None.

**Test.** `add_surcharge` and `to_upper` in `tests/sql/routine_calls.sql`.
