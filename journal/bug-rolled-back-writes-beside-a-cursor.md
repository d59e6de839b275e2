# Rolled-back writes beside an open cursor used memory without a limit

A model tester of routines found it. With a cursor open, repeating `INSERT` of new keys and `ROLLBACK TO` raised the
primary's resident memory to 1.9 GB in 400 rounds, although `memory_bytes` was 64 MiB.

Cause: A statement view (`routine-visibility.md`) records each key that the transaction first writes after it. These
entries had no limit, because they were assumed to be no more than the write set's keys. A rollback removed the keys
from the write set only.

Fix: When those entries exceed 1 MiB and twice the size of the write set and the replaced rows, the next write erases
each one whose key the following view does not see as written either. Two options were rejected without a trial. A
limit would fail a transaction that holds little data. Erasing each entry that equals the latest write is wrong for an
older view, which would then see what a newer view has recorded.

Cost: One comparison for each write beside a view, and an amortized pass over the entries after large rollbacks.

Tests: `test_rolled_back_writes_beside_a_cursor_do_not_accumulate` and
`test_cursors_keep_their_rows_after_a_large_rollback` in `tests/sql/test_routine_arguments_and_views.py`.
