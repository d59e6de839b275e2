# Large commits

## The problem

A transaction was one log record. The record of a million-row `COPY` has 100 MB, and every later commit waited until it
was copied under the sequencer's mutex, sent and synced: 190 to 380 ms.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse transactions above what the log syncs in 10 ms, a few megabytes | `pg_dump` scripts and migrations need more, and one value may have 16 MiB |
| Write the parts as the statements run | Savepoints and repeated writes of a key would need undo records in the log |
| Page servers buffer the parts | Their flushed position, restarts and shard copies would all have to know of open transactions |
| Write the parts at the commit, and let log nodes join them for readers | Chosen: page servers see one record, as before |

## The design

The commit writes its mutations as records of 255 KiB that have no effect, one per round trip to the log nodes, and then
a small final record. That record is the commit: it has the LSN, the catalog changes and the validation of a
`SERIALIZABLE` transaction. The parts are encoded as mutations of map 0, so the record format did not change.

A reader that reaches the final record needs the parts, which may be far before its position. The primary cannot protect
them with its truncation LSN, because its successor would not know of them. Each log node scans every record anyway, so it
keeps the extents of these transactions and does not truncate one until all page servers have passed its commit. Parts
without a commit are released by a final record of size zero, or by the next term.

My first plan was that the log never starts inside such an extent. Overlapping large transactions could then have
prevented truncation for ever. It may start inside one that has been read, and a new reader is then told to start after it.

The part size is 1/128 of `log_file_bytes`. The simulator's clusters have files of 32 or 128 KiB, so many of their
ordinary transactions have parts, and the history checker covers them under every fault. It does not reach the limit on
truncation: without that limit, only `tests/cluster/test_large_commits.py` showed the lost rows.

Two other waits were found by reading the code, and removed without being measured separately:

- Commits waited while recent versions exceeded half of `memory_bytes`, which one large commit does. Now only large
  transactions wait for the versions of large ones.
- Dropping a large commit's versions also dropped up to 31 later commits, whose rows could then be read only after the
  page servers had applied the large one.

## Results

`bench/measure_copy_isolation.py` with a million rows and parts of 64 KiB. One run each, at a load average of 110.

| | Before | After |
| --- | --- | --- |
| Worst latency of an update before the `COPY`, ms | 15.6 | 15.8 |
| The same during the commit, ms | 318.9 | 22.1 |
| Duration of the commit, s | 1.37 | 4.31 |

The large commit itself is slower, because each part waits for a sync.
