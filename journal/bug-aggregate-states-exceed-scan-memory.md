# The strings of min() and max() took a scan worker beyond its budget

**Found by** a model tester of the manual's caveats.

**Symptom.** `max()` of 2,000 bytes in 600,000 groups took a worker of 512 MiB to 1,433 MiB, and more groups took more.

**Cause.** Those strings, sums of more than 38 digits and the states of ordered aggregates are heap blocks of a `StatePool`, which nothing counted.

**Fix.** A pool reserves its bytes in the ledger of all queries, in steps of 64 KiB and with a quarter more for the allocator's rounding. So other
blocks spill first, and then the largest query fails. If that query's states exceed 1/32 of `memory_bytes`, it starts again with the plan
that already served `string_agg`: sort by the hash of the keys, and aggregate a few groups at a time. The same query now succeeds with a peak of 734 MiB.

| Option, not built | Why not |
| --- | --- |
| Reserve in DuckDB's buffer manager | It does not know the owner, so a small query beside the large one would fail |
| Allocate the strings in the hash table's arena | A replaced maximum is never freed there, and the arena does not spill either |
| Sort for every statement with such an aggregate that runs out of memory | Nearly every report has a numeric sum, and the sorted plan runs on one worker |

**Cost.** A grouping whose states exceed the budget runs twice, the second time on one worker. The sort needs memory too: 400,000 strings
of 2 KB succeed with a budget of 160 MiB, or 192 MiB under `ROLLUP`, and give `53200` with 128 MiB, where the old code exceeded the budget instead.
A model tester got `53200` in 5 of 7 runs with both `min` and `max` of such strings and 256 MiB.

**Test.** `test_string_states_stay_within_the_budget` in `tests/cluster/test_scan_memory_budget.py`.
