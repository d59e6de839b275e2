# Idle cursors took the memory of other scans, and exceeded every budget

**Found by** model testers of the scans and of resource limits.

**Effect.** A few idle cursors made other sessions' groupings fail with 53200. Hundreds took a worker to ten times its
`memory_bytes`.

**Cause.** A suspended query pins blocks within DuckDB's one limit, and nothing counted its batches and small vectors.

**Fix.** Each query's pinned blocks, vectors, batches and exchange queues are measured. Once it waits for its client, they
count as session memory, and DuckDB's limit rises by its pinned blocks. When session memory is full, the largest session's
largest queries are aborted.

**Rejected.** Aborting idle queries whenever DuckDB's memory is full: any large grouping would end a well-behaved export.

**Cost.** A worker holds fewer cursors and unread results: each takes megabytes over a large table. Evicted buffers are not
reused, and small allocations have a header.

**Test.** `tests/cluster/test_scan_cursors.py`.
