# Continuous backup and restore: the design

**None of this is built or measured.** It comes from reading the code, and rests on the [object store](object-store.md) and
on [retention holds](retention-holds.md).

## The archive

| Object | Contents |
| --- | --- |
| `cluster` | The cluster id. A second cluster is refused, because its expiry would delete the first one's segments |
| `segments/FOOTER_HASH` | A segment file. Loads and shared merges give all replicas the same file, so it is uploaded once |
| `timelines/ID/log/BEGIN-END` | `LogBatch`es of 3 s or 16 MiB. Chunks may overlap after a takeover |
| `timelines/ID/bases/LSN` | The catalog, the labels, and the runs of each key range of each map |
| `timelines/ID/images/FIRST-LAST` | The runs of the maps that had a publish between those positions |
| `timelines/ID/heads/LSN-TIME` | Empty. Without it, a deleted last chunk looks like one that was never written |

A timeline is one contiguous log. A start, a gap or an accepted loss begins another. The state of a map at position S is its
image at X, read at X, plus the log's mutations after X. X is its last publish up to S, or the base.

## Loaded rows

| Option | Verdict |
| --- | --- |
| Upload the staged files before the publish | An unreachable archive would stop loads |
| Upload the load's run after the publish | A merge may have replaced it, and a deferred run depends on the rows before it |
| A hold at each publish, then an image of its maps | Chosen. It treats all modes, index builds and rewrites alike, and one image serves all pending holds. It also uploads the output of merges |

While a backup is on, `apply(PublishLoad)` creates the hold. The archiver asks one replica of each range to flush, pin and
upload its files (`ReplicaExporter` does the first two), writes the image, and releases the holds. Any other release of such a
hold, or too many of them, ends the timeline visibly. The head is the last chunk before the oldest pending hold.

The active controller is the simplest archiver, because its epoch fences its records. But a default cluster has only one,
so the log needs an uploader on the log nodes to stay within 10 s while it is down. The primary's truncation must wait for the
archived position, up to a byte limit and only while the log disks have room.

## Restore

Load each map into a staging table, as `CREATE INDEX` does. One last record then installs the definitions, roles, sequences
and labels, and takes over the maps. That is atomic, fits any cluster shape, and resumes by skipping the published maps.
Object ids stay, and map ids change as in a rewrite.

## Traps found by reading

- `LogBatch` has no record times, which `--time` needs.
- A hidden key of a table without a primary key contains the election number (`Session::generate_hidden_key`). A restored
  cluster would generate the same keys again, so it must first skip past the source's term.
- `StartTerm` drops all staging tables, so a failover would restart a restore.
- `Sequencer::add_new_maps` and the sequence allocator look only at `PutTable` and `PutSequence`, and `LabelStore` only at
  `PublishLoad`. Each must learn of the last record.
- Restored labels and extracts have the source's LSNs. Set `rewrite_lsn`, so that an earlier `--since` is refused.
- Deleting unreferenced segments races with an image that has just found them present. They must not run together.
- After an accepted loss the archive may be ahead of the log. `LogReader::confirm_follower` detects that.
- The hidden key of a loaded row contains the load's id (`append_hidden_key`), which is an LSN. A restored cluster reuses
  LSNs, so a later load could generate the key of a restored row, and skipping terms does not prevent that. `RowCopier`
  assigns new hidden keys and derives the index entries. A restore through it would avoid both collisions, and the archive
  would need no index maps.
- `ProposeChange` refuses DDL and `ChangeAccess`, and only a session creates staging tables. Restore needs its own RPCs on the
  primary, to create them and to append the last record.
- If that record consists of ordinary changes, its `PutSequence`s must come first, in ascending order: a new sequence's id
  must exceed `last_object_id`, which tables, views and schemas raise. That fails in a cluster whose earlier tables were
  dropped.
- A `CreateHold` without tables skips staging tables. Index builds and rewrites publish into those, so the hold of a base
  must include them.

## What the design needs from other components

- Changes of log membership must keep `LogReader::read_batch` contiguous, and `confirm_follower` able to detect a lost suffix.
- Shard merges must keep the history of held positions, as splits do.
