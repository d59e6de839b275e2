# What a long snapshot retains

## Problem

A read lease kept every version above its position. One snapshot held for an hour at 30,000 transactions/s would retain
about 100 million versions of hot rows, which every merge would rewrite.

## Options

| Option | Cost of one long snapshot | Verdict |
| --- | --- | --- |
| Keep all history above the oldest lease | Grows with the writes; measured below | Replaced |
| Cancel snapshots after a time limit | None | Not built: long exports would fail |
| Keep the files of the snapshot's moment | Up to a copy of each shard | Not built: splits, copies and repair would each need a second set of runs |
| Keep each key's winner at each leased position | One version per changed row | Chosen |

## Design

A lease is a first position and up to 64 gaps that its holder does not need. With more positions, the holder closes the
shortest gaps. A page server's gaps are the old positions that no lease covers. A merge drops a version if all the
positions at which it wins lie in one gap. A named snapshot would be one more position to subtract in
`HistoryRetention::remove_leased_positions()`, and to count in `get_oldest_lease_lsn()`.

Correctness does not depend on leases. Each replica accumulates the gaps of its own merges and of the peers that it
copied, stores them in the checkpoint with its runs, and refuses reads there. A late or lost lease can thus only cause
`72000`. Storing gaps, not retained positions, makes an empty field mean what older checkpoints meant.

Gaps open only after `minimum_history_ms` plus `read_lease_ms`. By then each holder of a valid lease has reported its
new positions, and scans shorter than that (15 s) change nothing in compaction.

| Holder | Lease |
| --- | --- |
| Scan worker, index sweep, a load's conflict check | Exact positions |
| Primary | Each session's snapshot, and everything from the commit position on |
| A session that reads after its snapshot: constraint checks, index builds, serializable validation | Everything from that read until its snapshot ends or the session is idle |
| A cache miss of the primary | None. It is repeated at a newer position if refused. |
| Replica copy | None. It pins files, and inherits the peer's gaps. |
| Deferred run | Compaction opens no gap from its base position on |

## Measurements

10,000 rows with a 32-byte random string and an indexed counter, updated at 20,000 rows/s in statements of 1,000 rows;
two replicas; `flush_interval_ms=5000`. One scan snapshot is held from the start. Each cell is the peak `stored_bytes`
of all page servers in that interval, in MB, from one run.

| Million updates | 0-1 | 1-2 | 2-3 | 3-4 | MB written |
| --- | --- | --- | --- | --- | --- |
| Range lease | 61 | 125 | 195 | 263 | 1,233 |
| Exact lease | 26 | 28 | 26 | 28 | 736 |
| No snapshot | 8 | 9 | 7 | 9 | 512 |

The remaining factor of 3 matches the 15 s of continuous history against 5 s. Latency was not measured.

## What failed

- Index tombstones are now dropped above the horizon, or each update of an indexed column would leave one. A replica
  copy assumed that its peer had dropped them only below the horizon, and restored entries that a load had deleted.
  The random fault test found it in 1 of 40 seeds. Both now use `ReplicaMetadata::make_horizons()`.
- The picker first rewrote a single run only if it lay wholly in a gap. A burst of updates that was merged with the
  snapshot's versions then stayed. It now bounds the surviving versions by the keys times the retained positions.
- A page server that had skipped a truncated log refused old catalogs with `72000`, which failed a leased read while
  the other server was down. It now returns an error that the client retries.

## What a long snapshot still retains

The tombstones of table rows, which write-conflict checks need; one [file of catalogs](catalog-history-files.md); and the dropped or truncated tables that it can see.
