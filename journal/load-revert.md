# Reverting a load, and reading the past

## The revert is a load with the precedence of the original

Removing the load's run is impossible after a merge, and would expose rows whose index entries were swept. So a revert publishes
the earlier row, or a tombstone, for each key that the load changed. The question was how keys written since stay as they are.

| Option | Verdict |
| --- | --- |
| Skip them, and fail if one is written during the revert | Never converges under constant bookings |
| `keep-newer` at the position of the publish | Later commits win. But a corrected extract with the original `--since` would lose against the revert |
| **The precedence that the load had** | Chosen. The revert beats the load by its later visibility, and compares with every other write as the load did |

One case remains: a later load with the same precedence, such as the next part of one extract. The revert would beat it too. So page
servers skip the keys that were written before the revert began, and the publish of such a load aborts an open revert.

The price is that reverts do not stack. After the revert of a second load, its keys still count as written since the first.

A revert is the only load with both rows and tombstones. It is an upsert whose empty rows are deletions, so the primary's
cache and the page servers needed no change. The constraint checks had to learn that it removes keys. The driver's count of index
entries refused the first reverts that deleted a row.

## Holds

One hold covers the position before the publish and the publish itself. The second is needed only to list the kept keys.
Each hold can keep another version of a row, so a table has at most 16. A thousand small loads would then displace the night's
refresh, which is the one that matters, so the hold of the largest load is exempt.

`load_revert_seconds` is 0 by default, although the target is 24 hours. Merges cannot drop held rows, and the night's p99 depends on how
soon merges end. That cost has not been measured: compare `bench/run_night.py` with and without the setting before changing the default.

## Windows

`sidedb.snapshot_time` needs every position, not one. A hold with a window keeps a range that is open at its end, and the
controller moves its start 16 times per window. It follows its tables through truncations and rewrites. A setting on the table would have
needed the same record to move the start, and its own release when a disk is low.
