# Parsing SET (a, b) = ... took exponential memory

**Found** by a model tester of resource limits. 688 bytes of SQL took gigabytes.

**Cause.** The grammar shares the right side among the columns, and libpg_query's serializer copies it for each.

**Fix.** The parser moves the right side into an item of its own, and attaches it to the first column afterwards. Tokens
cannot tell an assignment from a row comparison, so a first parse of a neutral form decides.

**Cost.** A statement with `(a, b) =` after `SET` or a comma is parsed twice.

**Test.** `test_multiple_column_assignments_take_linear_memory` and `tests/sql/statement_text.sql`.
