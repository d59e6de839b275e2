# `EXECUTE ... USING` passed the routine's collation to its parameters

A model tester of routines found it. `upper($1)` gave `é` instead of `É` if the routine's argument had `COLLATE "C"`.

Cause: `PlInterpreter::run_query` gave each parameter the type of its expression, including the collation.

Fix: The parameters have the default collation, as in PostgreSQL. It costs nothing.

Test: `test_parameter_of_execute_has_the_default_collation` in `tests/sql/test_routine_arguments_and_views.py`.
