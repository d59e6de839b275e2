# Two kinds of DDL in a routine were refused needlessly

**Found** by a model tester of the fixes for nested DDL. A type change made every later statement fail if a row variable had that column. `CREATE TRIGGER` gave `55006` in a loop over its table.

**Cause.** Each statement converted all row variables. Any change counted as a conflict with a statement that uses the table.

**Fix.** A variable keeps the error until it is read, and an assignment of the whole row clears it. A change of only the triggers conflicts only with a statement that writes the table.

`WHEN OTHERS` still does not catch the limit of 200 nested calls. PostgreSQL's limit is higher, so a handler would hide an error that PostgreSQL might not raise.

**Test.** `tests/sql/changed_definitions.sql`, which replaces two expected failures of `test_open_routine_bugs.py`.
