# A large write in a transaction block reported rows that its commit left out

A model tester of the documented exceptions found it. `UPDATE 150000` was followed by a successful `COMMIT` that changed 149,000 rows, because
another transaction had deselected 1,000.

Cause: the rows are rechecked at the commit, and in a block the command tag precedes that.

| Option | Verdict |
| --- | --- |
| The short transaction waits, as in PostgreSQL | Large writes would block transactions, which is what they exist to avoid |
| Write the deselected rows anyway | A `DELETE` would remove rows that no longer satisfy `WHERE` |
| Fail the commit if any row was deselected since the snapshot | The window is the whole statement, which can take minutes |
| **Recheck the changed rows before the tag, and fail the commit if the count differs later** | Chosen |

Fix: `prepare_load()` lets the corrector count the excluded rows so far. `ExcludedRowCount` remembers what the tag reported, and the publish
compares that within its hold. A statement that commits before its tag is not affected.

A model tester of client histories then found that outside a block the extended protocol also sent the tag first, because the commit came with
the Sync. The fix above alone would have given every driver's autocommit `40001`. So a large write whose Execute is followed by a Sync commits
before its tag.

Cost: in a block, `COMMIT` gives `40001` if a transaction deletes or deselects one of the rows between the tag and the publish. Changes that keep
a row selected are applied as before. Changed rows are evaluated once more.

Test: `test_commit_fails_if_the_reported_count_has_become_wrong` and the prepared form of `test_rows_and_count_are_those_of_postgresql` in
 `tests/cluster/test_large_write_rechecks.py`. Two older tests there relied on
the wrong count: `test_a_new_row_with_a_deleted_key_is_kept` and `test_a_backup_has_the_corrected_rows` made their changes after the tag. They now
make them while the statement runs and check the same rows, and the first also checks the count.
