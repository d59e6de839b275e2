# A grouping that ended early leaked the states of some sums

**Found by** a model that read the code after [a similar leak](bug-scan-string-extremes-leak.md), and then repeated 14 queries with
different aggregates while it watched a worker's memory.

**Effect.** `SELECT sum(n * 1e40) ... GROUP BY n LIMIT 1` over a million groups lost 100 MiB each time. A floating-point aggregate with
`ORDER BY` lost buffers that count toward `memory_bytes`, so after some repetitions the query failed with 53200 on that worker.

**Cause.** DuckDB's hash aggregate does not destroy the groups that it has not returned. A sum of more than 38 digits owned a heap block, and
DuckDB's state of an ordered aggregate owns its buffered inputs. The other aggregates that scans use have plain states or allocate from an arena.

**Fix.** These blocks are now in a `StatePool`, which is freed with the query. For an ordered aggregate, the pool holds DuckDB's whole state.
The rule now also covers a hash aggregate without `GROUP BY`.

**Rejected.** A pool of `Numeric` objects freed everything, but the worker still grew by 60 MiB a query, probably in the heap pages of idle
threads. So the pool holds the digits, in DuckDB's allocator.

**Cost.** Each addition to a long sum copies its digits a few more times. The state of an ordered aggregate, about 100 bytes, no longer spills.

**Test.** `test_unfinished_grouping_frees_its_long_sums` and `test_unfinished_grouping_frees_the_inputs_of_ordered_sums`.
