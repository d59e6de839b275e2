# A restore in place did not advance a sequence that the column got later

**Found by** a model tester of the operator's tools.

**Symptom.** A column had plain values at the restored position. The table was then emptied, and the column became an identity.
The restore exited with 0, and the next insert got the value 1 and failed with `23505`.

**Cause.** The restore [advances a sequence](bug-table-restore-leaves-sequence-behind.md) to the archived position of the column's
sequence. It did not read the values, and this column had no sequence.

**Fix.** For an integer column that has a sequence now and had none then, the command reads the archived rows before the load, and
advances the sequence beyond their values. It skips values at or beyond the sequence's limit: one sentinel such as 2147483647 would
otherwise exhaust the sequence, and no insert would succeed. Explicit values in a column that already had a sequence still advance
nothing, as in PostgreSQL.

**That fix caused a regression,** which a second model tester found. It also advanced the sequence of a default such as `nextval('s') * 1000`, and passed a sentinel at the limit of the column's type
if the sequence was a `bigint`. Every later insert then failed with `22003`. It now applies only to an identity or a plain `nextval()`, and skips values after which the next would not fit the column.
`test_restore_in_place_exhausts_no_later_sequence` shows it.

**Rejected**, without a trial:

- Loaders report the greatest values. That needs a new step between a load's map phase and its publish, for a rare case.
- `max()` after the publish. An insert in between could get a restored value.

**Cost.** Only in this case, one thread of the command reads the table's archive once more.

**Test.** `test_restore_in_place_advances_a_later_identity_column` and `test_later_sequences_pass_only_the_restored_values_in_their_ranges`
in `tests/cluster/test_table_restore.py`.
