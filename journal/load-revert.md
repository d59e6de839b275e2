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

## What the default of 24 hours costs

`bench/measure_refresh_series.py --rows 2000000 --refreshes 8 --scans`, with the data on tmpfs and a busy machine. One run each; the first and the third
are of 89c17aaf. Without holds, the earlier and the later code gave the same bytes within 2%.

| | Stored B/row after compaction: mean, maximum | Bytes written, read per refreshed row | Merging threads, µs per refreshed row |
| --- | --- | --- | --- |
| No holds | 283, 294 | 723, 355 | 2.95 |
| Holds under the first rules | 410, 499 | 438, 254 | Not comparable |
| Holds now | 349, 415 | 629, 280 | 2.43 |

**So the default misses the target of 300 B/row.** The held refresh alone takes 52. Fewer bytes are written only because the last merge is still to come.
The analysts' queries cost 1.06-1.29 times their initial CPU with holds and 1.18-1.44 without, in five of the eight rounds. In the same other three
rounds both runs cost 2.5 to 5 times as much, for an unknown cause.

Four rules changed together, so their separate gains are not known:

- **The budget** was a third of the stored bytes and at least 256 MiB, which admitted two or three refreshes. It is now 30% of the live bytes and at
  least 32 MiB. Only a load of 1% of the rows may exceed it, or a load of one row would keep all that a later large `UPDATE` replaces.
- **A held load no longer postpones merges.** The policy took it for a load that the horizon would soon pass, and waited for 55% of obsolete rows.
- **Indexes are not held.** A revert builds new entries, and a held index keeps the swept entries of up to 16 loads. Merging indexes under the hold was tried first, and
  would have kept those too. The price is that a scan before a load uses no index.
- **Small replicas are merged under a hold.** A test showed that their indexes were otherwise never swept: the sweeper compares entries with an upper bound of the rows, which counts
  an unmerged load as new rows. A large table still has this delay, by the size of its held load.

Not built: moving the held versions into a run that current reads skip. It would make a hold free for scans, but changes the stored format.

After 1,000 loads of 10 rows into 300,000 rows, on one page server, in three rounds of one run each:

| | Scan, page-server ns a row | Row miss, page-server µs | Stored MB | Written MB |
| --- | --- | --- | --- | --- |
| No holds | 6.0, 5.2, 4.0 | 19, 11, 9 | 23.8 | 48 |
| 16 holds | 6.6, 4.4, 3.2 | 19, 12, 9 | 23.8 | 78 |

`bench/experiments/nearest_held_position.patch` makes `72000` name the nearest held position. Its test passed, but it came too late for the release.

## Windows

`sidedb.snapshot_time` needs every position, not one. A hold with a window keeps a range that is open at its end, and the
controller moves its start 16 times per window. It follows its tables through truncations and rewrites. A setting on the table would have
needed the same record to move the start, and its own release when a disk is low.

## A false alarm of the model

One run of `test_revert_faults.py` on 486a7ae0 found a row that its model had deleted. The model applied each `DELETE` at its commit. But a `DELETE` that finds no row locks none, so a
load can insert that key before the commit, and the row stays, as it would in PostgreSQL. The files of that run were gone. A model reviewer replayed its seed's commands without faults: only a `DELETE` that spans the revert of a `replace-table` gives that
row. A delete lost under a fault is therefore unlikely, but not excluded.

The first correction was weaker than the original: the reviewer forged a record in which a `DELETE` sent after the publish found no row, and it passed. The model now skips a `DELETE` only if it
reported no row, began at an LSN before the publish, and the model had no such row just before that publish.
