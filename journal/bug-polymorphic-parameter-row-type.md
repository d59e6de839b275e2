# An `anyelement` parameter lost its row type

A model tester of routines found it. For a table's row, `pg_typeof(item)` gave `record`, and `(item).value` gave 0A000.

Cause: `make_call_frame` dropped the argument's type modifier, which for a record identifies the row type.

Fix: A record keeps its modifier. It costs nothing.

Test: `test_polymorphic_parameter_keeps_its_row_type` in `tests/sql/test_routine_arguments_and_views.py`.
