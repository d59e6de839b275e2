# A rollback after an index build aborted the primary

Found by a model tester of transactions. It needed an online index build, over 64 KiB of later writes in the same
transaction, a failure, and an open writer of the table.

**Cause.** The end of a large transaction runs in a `DetachableSection`, which may not use timers. It destroyed the
staging table there, whose cleanup starts a task that waits for writers.

**Fix.** The staging tables are released before the section.

**Test.** `test_large_pipeline_fails_after_index_build_beside_open_writer`.
