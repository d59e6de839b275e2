# Continuous backup and restore

It rests on the [object store](object-store.md) and on [retention holds](retention-holds.md). `src/archive/archive_format.h`
lists the objects, and [the manual](../docs/backup.md) the behaviour.

## Rows instead of segments

The first design archived the page servers' segment files, named by their hash, with a manifest of runs for each shard. It was
never built.

| Option | Verdict |
| --- | --- |
| Segment files, uploaded by page servers | No decoding, so the cheapest base. But each merge uploads its output again, replicas differ in their flushed runs, and a restore has to resolve deferred runs. It would still need `RowCopier`, for the reason below |
| **Sorted layers of rows, written by loaders** | Chosen. One format for bases, loads and the log. A load costs its own rows and nothing for merges. The archive has no index entries, and does not depend on the segment format |

The hidden key of a table without a primary key contains an election number or a load's LSN. A restored cluster repeats both,
so it would overwrite restored rows. `RowCopier` assigns new keys, and derives the index entries. A restore is therefore
an ordinary load into staging tables, whose map tasks merge the layers of a key range. That also fits any cluster shape.

## Loaded rows

| Option | Verdict |
| --- | --- |
| Upload the staged files before the publish | An unreachable archive would stop loads |
| Upload the load's run after the publish | A merge may have replaced it, and a deferred run depends on the rows before it |
| Read the rows later, at any position | Misses the keys that were written in between, so the positions in between are lost |
| **A hold at each publish, then the versions that became visible there** | Chosen. It treats all modes alike |

`Catalog::apply()` creates the hold and a pending image. A replay of the archived log runs the same function, so it learns the
names of the layers that it needs without a manifest, and cannot miss one. The hold also keeps the position before the
publish, because only the rows that a tombstone deletes oblige a merge to keep it.

A staging table gets a full layer when a table takes it over, not at its publish. Index builds then cost nothing.

## The log

A split of a restore cannot read an unsorted log, so the command keeps the last entry of each key in memory and sends each
split its part. Checkpoints bound that to 128 MiB of log. A checkpoint is the same replay, written out as layers, so it reads
nothing from page servers. Entries carry their LSN, and layers can be merged in any order.

The first version let a new full layer block checkpoints, which left the replay unbounded for hours on a large table. Adopting it
later had a trap: a log layer that spans its position can hold a row that a dropped layer had deleted. So a merge ignores all
entries before the table's full layer.

Log batches had no times. A reserved filter now returns whole records with them, and leaves the path of page servers unchanged.

## The archiver

A default cluster has one controller, so the first two loaders are candidates too. An epoch in the catalog fences the records.
The store has no fence. Instead every object is a true statement about committed records, data objects have random names, and
expiry deletes by position. A former archiver can therefore only write an older head, which the next one replaces. That was wrong:
see [Fencing the writers of an archive](backup-fencing.md).

After an accepted loss another record can get the LSN, and so the layer name, of a lost publish. An image therefore starts only
once the head covers its record: then `confirm_follower` fails after the loss, and a new timeline begins.

## What went wrong

- **The first restore garbled the text of large tables.** Its sample returned rows, so the driver trained shared dictionaries, and build
  tasks decoded strings that nobody had coded. Tables of one partition are not sampled for rows, and all tests had such tables. The benchmark
  compared only sums of integers; its restored table was twice as large, which led to the cause. Loaders now refuse that combination, and a test
  compares every value of 200,000 shipments.
- A damaged block took 60 s to be refused. The load driver treats `kDataCorrupted` as the failure of a loader, and tried others.
- `backup verify` missed the deletion of the last checkpoint, since nothing named it. The head does now.
- Types, functions, login options and temporary schemas reached the catalog while this was written. `RestoreCatalog` copies named
  fields, so a new field of `Catalog` needs a decision there.
