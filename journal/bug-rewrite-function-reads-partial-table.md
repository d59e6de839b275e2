# A function in a table rewrite read the half-copied table

**Found** by a model tester of functions and triggers. `ALTER TABLE t ALTER parent TYPE text USING get_name(parent)` stored NULL for each row that referred to a later
one, and the old values were gone. A volatile default did the same.

**Cause.** `rewrite_table()` gave the table its new, empty maps before it evaluated the expression, so the function's queries read those.

**Fix.** If the expression calls a routine, all values are computed before the maps are replaced.

**Cost.** Those values count as memory of the statement.

**Test.** The table `categories` in `tests/sql/routines.sql`.
