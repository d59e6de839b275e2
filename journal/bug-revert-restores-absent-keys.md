# A revert restored keys that a later load had written while they had no row

**Found by** model testers of backups and of client histories.

**Effect.** A load deleted a key. A later `replace-table` load lacked it, or a later `delete` load named it. The revert of the first load
brought the row back, and `--list-kept` was silent.

**Cause.** Both later loads are deferred runs, which leave no version for a key without a row. A revert skips only the keys with a later version.

| Option | Verdict |
| --- | --- |
| Deferred runs also renew existing tombstones | A nightly `replace-table` would keep every tombstone for ever |
| A `replace-table` releases the earlier holds | Also ends `snapshot_before_load`, and the revert of a load's other tables |
| **The revert skips a table that was replaced since** | Chosen. The published labels have the mode, tables and position |
| **A `delete` load has real tombstones while a load of its table can be reverted** | Chosen. Its keys are not known after the rewrite of its run |

A replacement that was itself reverted does not count. One that is published during a revert aborts it, with exit code 75.

**Cost.** A revert reads all labels once. Under a load's hold, a `delete` load stores a tombstone for each unknown key, as it does under
`keep-newer`: that also wins against an earlier extract, and an incremental export lists it. Both rules apply from cluster version 2.

**Tests.** `tests/cluster/test_revert_order.py`. The model of `tests/faults/test_revert_faults.py` had the same mistake, and now has these
rules. My first test of the abort hung: its lock, which was to delay the revert, delayed the replacement too.
