# Queries that spill alone failed beside each other

**Found by** a model tester of analytic SQL.

**Effect.** With 40 sessions on two workers of 256 MiB, 20 of 68 large joins, windows and groupings failed with 53200. None of 42 failed with
the 4 GiB that `sidedb cluster up` chose on the same machine.

**Cause.** A query that spills still pins tens of megabytes for each thread, and a worker runs 16 or more queries at once.

**Fix.** As fragments already did, a query that finds no buffer left while others run starts again, up to three times. Only one such query runs
at a time, so their number falls to what fits.

**Rejected.** Giving the query the whole worker would be certain, but small queries would wait behind one that may never fit.

**Cost.** On a busy worker, a query that never fits runs four times before it fails, and other retries wait for it.

**What that left.** A query that had sent rows could not start again: 5 or 6 of 16 concurrent sorts failed in each of four runs. And new queries could take the memory
three times in a row, which failed 3 of 78 runs of 12 groupings. One more retry for a query that finds itself alone did not help: 3 of 160 runs failed.

**Second fix.** The buffer pool knows at the moment of a failure whether other queries pin more than a quarter of the memory, which a later look at the
number of queries cannot tell. Such a failure uses up no retry until `scan_queue_timeout_ms` has passed, and the query gives up its turn for 200 ms. A query that
returns rows gets the overdraft of 128 MiB in that situation, so that those which can start again fail first.

| Worker of 128 MiB, 2 threads | Failed queries before | After |
| --- | --- | --- |
| 16 concurrent sorts | 23 of 64 | 0 of 112 |
| 48 concurrent sorts | not run | 0 of 144, with a peak of 479 MiB |
| 12 concurrent groupings | 3 of 78 runs | 0 of 12 runs |

**Its cost.** Beside other large queries, one that never fits fails only after that timeout.

**Left.** The queries that return rows can together exhaust the overdraft too.

**Tests.** `test_concurrent_groupings_spill` and `test_concurrent_sorts_stream_their_rows`.
