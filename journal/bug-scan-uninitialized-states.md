# A grouping that ran out of memory crashed its worker

**Found by** a model that measured a scan worker's peak memory.

**Effect.** Eight concurrent groupings with `max` of strings ended a worker of 64 MiB within two seconds. One with 512 MiB ended once, during
sums of unconstrained numerics. Release 0.2.0 also ended when such a grouping ran out of memory, with an uncaught exception.

**Cause.** The fault was in freeing a state's block through a garbage pointer. DuckDB's hash table counts new rows before it initializes their states. If an
allocation fails in between, the table's destructor destroys uninitialized states. That destructor also pins blocks, which can throw.

**Fix.** It no longer destroys states, because [their pools](bug-scan-sum-state-leaks.md) free the blocks with the query. The sorted
aggregation, which uses many tables in turn, destroys the states of each after it has read them.

**Test.** `test_worker_survives_groupings_with_string_states_that_run_out_of_memory`. A single session did not show the crash.
