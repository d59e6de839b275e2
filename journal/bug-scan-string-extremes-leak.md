# A grouping that ended early leaked the strings of min() and max()

**Found by** a model that measured a scan worker's peak memory. Release 0.2.0 grew too.

**Effect.** `SELECT key, max(note) ... GROUP BY key LIMIT 5` over 2.7 million groups lost 420 MiB each time. After 24 of them, a worker
with a `memory_bytes` of 512 MiB held 10 GiB.

**Cause.** DuckDB's state of those aggregates owns a heap block. A hash aggregate destroys a state when it returns the group, and
never if the query ends first.

**Fix.** `string_extremes.cc` replaces both functions in groupings. Their blocks are also in a list, which is freed with the query.
The same 24 queries leave 593 MiB.

**Rejected.** The arena cannot free a replaced value, and would fail queries with 53200 that ran before. Destroying the remaining
states would have to read spilled rows in a destructor. With blocks from `operator new` instead of DuckDB's allocator, 2.7 GiB stayed
resident, probably in the pages of idle threads.

**Cost.** 32 bytes and a mutex for each stored string of more than 12 bytes, and an allocation each time a group's value changes.

**Left.** The strings do not count toward `memory_bytes` while the query runs: `test_string_states_stay_within_the_budget` is expected to
fail. [Two kinds of sums](bug-scan-sum-state-leaks.md) leaked in the same way.

**Test.** `test_unfinished_grouping_frees_its_string_states`.
