# One scan worker with a full disk failed the queries of all

**Found by** a model tester of scale, and by a night of 6 billion rows, in which 22 of 26 runs of query 3 failed while 36 of 40 hosts had room.

**Effect.** With one of four workers below `reserved_disk_bytes`, every distributed query that spilled failed with `53100`. It succeeded once that worker was killed.

**Cause.** The coordinator took every error of a fragment as the query's.

**Fix.** After `53100` from a fragment, its worker gets no more fragments of that query, and their work goes to the others. That includes the coordinator's own worker. The
outputs that it already holds stay in use. The query fails only when no worker is left, or when the coordinator cannot store an output that it must hold.

That last case also threatened queries with tiny results, because the large outputs of other queries could take all the memory for outputs. An eighth of it is now reserved for
outputs of up to 128 KiB.

**Test.** `test_distributed_query_succeeds_beside_a_full_worker`. It replaces a test whose grouping could also fail with `53200`.
