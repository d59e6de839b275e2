# A materialized view without data was exported as an empty table

**Found by** a model tester of backups, from the code. `export --table` of a view that was created `WITH NO DATA` exited with 0 and no rows, while `--query` failed
with `55000`. `restore --table` would have created an empty table from it.

**Cause.** Both read the stored rows without a plan, and only plans checked that a view is populated.

**Fix.** Both make the same check.

**Tests.** `test_refusals_leave_no_manifest_and_no_hold` and `test_unpopulated_view_is_not_restored_as_an_empty_table`.
