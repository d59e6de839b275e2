# Loads that depend on existing rows

Code: `src/storage/shard/deferred_runs.cc`, `version_cursor.cc`, `src/primary/rows/cache_entry.cc`, `record_times.cc`.

## The problem

`--mode update` must act as one transaction at the publish: a counter that a transaction increments while the load runs
must survive beside the loaded price. `replace-table` must delete rows that are inserted after the loaders have finished.
Loaders cannot know either, and the primary's work must not grow with the load. `delete` needs only tombstones.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Loaders merge with a snapshot, and the primary repairs the keys written since | At 30,000 transactions/s a load of a minute leaves up to 1.8 million keys to rewrite while writers wait |
| A column-subset version kind in every reader | Scans select whole rows of one run by key; they would have to combine runs column by column, for good |
| `replace-table` fills new maps and swaps them, as TRUNCATE does | It needs an exclusive table lock, so one open reader stalls the table, and older snapshots lose their rows |
| A deferred run: resolved by the version cursor, then replaced by the compactor (chosen) | Scans go row by row until then |

The result is defined by the rows at the publish LSN minus one, so replicas agree whenever they materialize it. A key
without a row gets no version at all; a tombstone there would hide it from a later `keep-newer` load. The primary
applies the same two rules to its cached rows, and treats every key as part of a `replace-table` load.

An index over both an updated and another column would need an entry that only a page server can compute, in a shard
that another server holds. Such an update is refused.

After an update of a fifth of 1 million rows of 27 columns, scans took 0.2 to 0.4 s instead of 0.03 s until the run was
materialized, under a second later. They decode only their own columns; with whole rows, half as many rows took 0.5 s
(another run on a busy machine). Materializing decodes each base row by random access, which is 30% of compaction's
CPU there and could be done by page.

## What failed

**Wrong guess:** that a replica may always keep its memtables when it copies a shard. That was true while every
tombstone was in the log. A peer can collect a load's tombstone together with the row that it hides, and the copy then
restored that row from its own memtable. 800 seeds of the cluster simulation missed it, because it allows surplus index
entries and table tombstones last 48 hours. Seed 19 of the page servers' exact model found it. The replica now flushes
and copies again in that case.

## --since TIMESTAMP

The log has a time only every 10 minutes, which would keep 10 minutes of writes that the extract already has. A time in
every record would cost log bytes and a search of a log that is truncated within minutes. So the primary keeps 3 MB of
samples whose spacing grows with their age, for one clock read per commit, and falls back on the logged times after a
failover. Every error is towards keeping a transaction's write.

## Resuming a killed command

| Option | |
| --- | --- |
| A checkpoint file beside the command | A scheduler's retry runs on another machine |
| Progress records in the log | Megabytes through the primary |
| A checkpoint in the controller's memory (chosen) | Its loss only repeats work |

A label's fingerprint samples 128 KiB of a file, so a corrected digit would pass it and the old value would be
published. The second run therefore reads the finished splits again, without converting them, and compares checksums.
The takeover is a log record, which gives the new driver its own range of attempt numbers: a paused predecessor cannot
overwrite its objects.
