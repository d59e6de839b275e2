# Update loads had no backpressure

Found by a model tester of loads.
After 45 s of small `update` loads, a transaction's read needed about 1,000 blocks instead of one.

**Cause.** Each such load adds a deferred run. Page servers rewrite those one at a time, and nothing limited their number.

**Fix.** A page server does not confirm an `update` or `replace-table` load while a shard of its tables has 12 deferred runs, or
one among 32 runs. The driver waits and prints the reason. Loads that were confirmed before can still publish.

**Test:** `tests/cluster/test_load_backpressure.py`.
