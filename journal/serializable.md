# SERIALIZABLE

Code: `src/primary/serializable/`.

## The problem

Snapshot isolation admits write skew and phantoms. Two things make the usual remedies awkward here. A publish changes
millions of keys that the primary never sees, so nothing can be checked per loaded key. And `READ COMMITTED` transactions
are the hot path, so writers of other levels should do no work for serializable readers.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Shared locks on every key and range read | Every writer would search range locks, and readers would block publishes |
| PostgreSQL's detection of two consecutive read-write dependencies | The serial order can differ from the log order, so a scan at an LSN could see a state that no serial order has. Scans do not involve the primary and cannot be tracked. A publish would have to be tested against every read lock |
| Keep all write sets since the oldest serializable snapshot | They are dropped after milliseconds today; `memory_bytes` would bound a transaction's duration, and a publish has no write set |
| Validate the reads at the commit (chosen) | It fails some transactions that PostgreSQL would commit |

## The design

The serial order is the log order. A writer commits only if what it read is the same just before its commit record. A
snapshot is then a prefix of that order, so a transaction without writes needs no validation, and the read-only anomaly
cannot occur.

1. `compare_reads()` compares each key and range at the snapshot and at the newest LSN. Recent versions and cached rows
   usually decide. Otherwise it reads both states from page servers and compares the bytes. That one rule covers dropped
   commits and publishes, and a load of other keys fails nobody.
2. The write sets since that LSN, which a pin keeps in memory, are intersected with the reads. The last 32 commits or 512
   lookups at most are checked under the sequencer's mutex, with the append. A publish in between repeats step 1.

A reader of a stale index entry fetched the row to verify it, so the row's key is among the reads. We guessed that this
needs no special case, but [another replica may have swept the entry](bug-serializable-misses-rewritten-index-entry.md).

## How it is checked

`EngineModelTest` runs all levels, lock modes and savepoints at random beside loads, and requires every read of a committed
serializable writer to equal the logged history just before its commit. `SerializableTest` tries keys at both ends of a
range, for each of the three kinds of change. The anomaly schedules in `test_concurrent_sessions.py` run on PostgreSQL too.

## Cost

One transaction of 5,000 short range reads and 5,000 updates took 2.6 s, against 1.4 s on PostgreSQL
(`bench/measure_sessions.py`, on a loaded machine). The share of validation in that was not measured; at any level, each
range read is a request to a page server.
