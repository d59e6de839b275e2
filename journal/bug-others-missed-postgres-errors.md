# `WHEN OTHERS` missed errors that PostgreSQL raises too

A model tester of routines found it. The handler did not catch the 0A000 of `'NaN'::numeric::int`, of `TRUNCATE` of a
referenced table, or of a type change of a view's column.

Cause: `matches_others` took every error of class 0A for a refusal that is particular to SideDB.

Fix, which is partial: It catches these three errors and the direct call of a trigger function, which it recognizes by
their messages. The opposite rule, to exclude only the errors of `make_unsupported_error`, was rejected: many refusals
are built without that function, and a handler that catches one turns it into a wrong result. It costs nothing.

Still not caught: PostgreSQL's other 0A000 errors, including a missing extension, and the 54001 of endless recursion,
which cannot be told from a recursion that PostgreSQL would finish. A handler that names the condition catches them.

Test: `test_others_catches_errors_that_postgres_raises_too` in `tests/sql/test_routine_arguments_and_views.py`.
