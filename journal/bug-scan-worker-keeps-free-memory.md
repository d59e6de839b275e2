# An idle scan worker kept gigabytes of free memory

**Found by** a model, in a stress test of cursors.

**Effect.** After some hundred large queries, an idle worker with a `memory_bytes` of 256 MiB had 3,090 MiB resident.

**Cause.** DuckDB allocates its blocks from a jemalloc of its own, which the node's heap trimming does not reach. Each of
the 48 query threads has an arena, whose free pages are released only when that thread allocates again.

**Fix.** Whenever DuckDB has freed 32 MiB and the worker is larger than `memory_bytes`, all arenas are purged. The same
stress test then ended at 319 MiB, and its peak fell from 3,235 to 1,033 MiB.

**Cost.** Queries that fill the memory have more page faults.

**Test.** `test_worker_releases_the_memory_of_closed_cursors` in `tests/cluster/test_scan_cursors.py`.
