# A restore into an unpopulated materialized view reported success

**Found by** a model tester of the operator's tools.

**Symptom.** After `REFRESH MATERIALIZED VIEW ... WITH NO DATA`, a restore in place exited with 0, but each read of the view still failed.

**Cause.** The restore checked only that the archived view was populated. Its load changes rows, and no definition.

**Fix.** It also checks the present view, before any work. `--as` or a `REFRESH` gets past that.

**Test.** `test_restore_in_place_refuses_a_view_that_is_no_longer_populated` in `tests/cluster/test_table_restore.py`.
