# A large DELETE removed a row that was inserted after it

A model tester of large writes found it. If one transaction deleted a row and inserted another with its key while a large `DELETE` or `UPDATE`
ran, the large write applied to the new row. In two transactions the row stayed.

Cause: the corrector saw a deletion only as a tombstone, and a write set keeps only the last version of each key.

Fix: before its commit, a transaction records in its write set the keys from which it has removed a row and that have a row again. They come
from the relocations that ordinary rechecks use, so both have one definition of the same row. The corrector treats them as deleted.

Two other designs were dropped before they were built. `RowRelocations` learns of a commit only after that is visible, so the corrector could ask
too early, and would have had to ask again for every row within the publish's hold. A flag that the write sets would have needed an undo at
`ROLLBACK TO`.

Cost: one lookup in the write set for each deleted row, at the commit.

Test: `test_a_new_row_with_a_deleted_key_is_kept` and `test_an_undone_deletion_keeps_its_row_selected` in
`tests/cluster/test_large_write_rechecks.py`.
