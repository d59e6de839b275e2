# Any trigger disabled the prefetching of a write

Found by a model tester of routines. It was a regression of [statement views](routine-visibility.md), and in no release.

**Symptom.** An `UPDATE` of 2,000 uncached rows read them one by one, with no prefetch hit, if its table had an enabled trigger, even one for `DELETE`.

**Cause.** One flag said both that the plan names a volatile routine and that a write may call one in a trigger or a `CHECK`. It disabled prefetching and batched unique checks.

**Fix.** The flag covers only the routines that the plan names. Without those, a write buffers its input before the first trigger for a row, so computing
rows ahead changes nothing that the trigger can see. An `INSERT` decides by its own table whether it may batch its unique checks.

**Cost.** None known. Not timed.

**Test.** `test_update_of_a_table_with_an_after_trigger_reads_uncached_rows_in_batches` in `tests/sql/test_constraints_with_routines.py`.
