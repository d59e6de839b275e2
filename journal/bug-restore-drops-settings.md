# A restore dropped the values of `settings set`

**Found by** a model tester of backups, from the code.

**Symptom.** A restored cluster ran with the values of its cluster file, for example with another `statement_row_budget`, and said nothing.

**Cause.** `RestoreCatalog` copies named fields of the archived catalog, and `settings` was added to the catalog later.

**Fix.** From cluster version 2 on it copies them. Two kinds stay as they are: a setting that the target has overridden itself, which is the
operator's newer decision, and `replica_count`, because the target may have any number of page servers.

**Cost.** A changed rule of `Catalog::apply()`. Older records are replayed by the old one.

**Test.** `test_restore_has_the_settings_that_the_target_has_not_set` in `tests/cluster/test_backup.py`.
