# A restored table kept DISABLE TRIGGER ALL

**Found by** a model tester of backups, as a lead without a script.

**Effect and cause.** A restore creates a table without triggers and foreign keys, but copied `has_disabled_foreign_keys`. The foreign keys that
the operator then added were not enforced.

**Fix.** `plan_table_restore()` clears the flag. It costs nothing.

**Test.** `test_own_archive_follows_renames_and_recreated_objects` in `tests/cluster/test_table_restore.py`.
