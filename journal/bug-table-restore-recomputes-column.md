# A restore in place recomputed a column that had become generated

**Found by** a model tester of backups, as a lead without a script.

**Effect and cause.** `check_columns_match()` compared names and types. If the table had been created again with a generated column of that
name, the load replaced the archived values by computed ones.

**Fix.** The restore is refused, with the hint to use `--as`. A column that was generated already is still computed by its present
expression: the texts of two clusters cannot be compared, and the column has no values of its own.

**Test.** `test_restore_in_place_advances_sequences_and_keeps_values` in `tests/cluster/test_table_restore.py`.
