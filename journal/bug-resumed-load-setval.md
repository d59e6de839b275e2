# A resumed load kept sequence values that setval had released

Found by a model tester of the operator's tools.
A load with a `serial` column was killed, `setval(sequence, max(id))` ran, and the load ran again under its label. Later
calls of `nextval` repeated all its values.

**Cause.** The second run adopted the first one's plan, with its reserved values.

**Fix.** The plan records the catalog's schema version, which every change of a sequence advances. If it differs, a load
with sequence values starts again. Unrelated DDL has the same effect; a version per sequence would change the stored format.

**Test:** `test_a_second_run_takes_new_sequence_values_after_setval` in `tests/cluster/test_load_faults.py`.
