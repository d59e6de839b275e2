# A filtered join with LIMIT crashed the scan worker

**Found by** a model tester of the fix in [bug-scan-limit-loses-rows.md](bug-scan-limit-loses-rows.md), which caused it. No
release had this bug.

**Effect.** A filtered one-to-many join with `LIMIT` failed with a false 22012 or 53200, or ended the worker.

**Cause.** After the `LIMIT` had its rows, all operators were flushed, also those below it. The filter's cached chunk entered
a join that was in the middle of another chunk, and the join applied its old row indexes to it.

**Fix.** The flush starts after the finished operator, and skips ahead if another operator finishes meanwhile.

**Test.** The query with `LIMIT 10000` in `tests/cluster/test_scan_shapes.py`, which failed with 22012 before.
