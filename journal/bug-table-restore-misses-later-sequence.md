# A restore in place does not advance a sequence that the column got later (open)

**Found by** a model tester of the operator's tools.

**Symptom.** A column had plain values at the restored position. The table was then emptied, and the column became an identity.
The restore exited with 0, and the next insert got the value 1 and failed with `23505`.

**Cause.** The restore [advances a sequence](bug-table-restore-leaves-sequence-behind.md) to the archived position of the column's
sequence. It does not read the values, and this column had no sequence. The manual said "beyond the restored values", which was also
untrue for explicit values.

**State.** Not fixed. The greatest value of each such column is known only after loaders have read all rows, and the sequence must
move before the publish, so the load would need a new step. PostgreSQL and `sidedb load` do not advance a sequence for explicit values either.

**Test.** `test_restore_in_place_advances_a_later_identity_column` in `tests/cluster/test_table_restore.py` is expected to fail.
