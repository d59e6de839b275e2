# A restore in place left the table's sequences behind its rows

**Found by** a model tester of reports.

**Effect.** After `TRUNCATE ... RESTART IDENTITY`, or a drop and a new `CREATE TABLE`, `restore --table` exited with 0. Inserts then
failed with `23505`, or repeated the restored ids.

**Cause.** The restore in place was only a `replace-table` load.

**Fix.** Before the load, the primary advances each sequence that a column uses or owns beyond the archived position of that column's
sequence. It does so by a reservation. A comparison followed by `setval()` could move a sequence back under concurrent inserts.

**Cost.** The archive knows only the reserved values, so even a sequence that was never restarted may skip some, as at a failover.
A restore that then fails has skipped them too.

**Test.** `test_restore_in_place_advances_sequences_and_keeps_values` in `tests/cluster/test_table_restore.py`.
