# COPY on the primary

## The problem

`pgbench -i` and `pg_dump` scripts send a million rows in one transaction to the primary, whose event loops also serve
bookings, and a transaction is one log record.

## Choices

- `COPY FROM` is the plan of `INSERT ... VALUES ($1, ...)` with the client's rows as its input node. A writer of its own
  would have repeated defaults and every constraint. Running the plan once per row would have checked foreign keys before
  later rows had arrived.
- The bound is the transaction's memory, not a row count or the input's size: 10 MB of pgbench's input becomes about
  100 MB of rows, because `char(84)` is padded, and an estimated 550 MB with versions and locks.
- A transaction above 512 KiB builds its record, inserts its versions and releases its locks in steps of 256, and yields
  between them. The effect of this was not measured separately.

## The stall at the commit

A first run on a saturated machine showed a p99 of concurrent updates of 8.0 ms during a `COPY` of a million rows, against
2.2 ms. With free cores that does not repeat (2.2-4.4 ms against 1.9-4.7 ms in six runs), but the stall at the commit does.
Two causes were found by reading the code, and removed:

- Commits wait while recent versions exceed half of `memory_bytes`, and the large commit was counted until the last of its
  versions had been removed. It now leaves the count when the removal starts. The count omits at most that one commit.
- The versions went into hash tables, which rehash without yielding as they grow and shrink, and which the first range
  read sorts. A commit with more than 32,768 writes to a map now switches that map to B-trees first.

`bench/measure_copy_isolation.py`, alternately. The two changes were not measured separately.

| | Before | After |
| --- | --- | --- |
| Worst latency of an update, ms | 1,029, 1,263, 586 | 191, 318, 384 |
| Duration of the commit, s | 1.64, 1.75, 0.79 | 0.65, 0.66, 0.78 |

## What remains

Later commits queue behind a record of 100 MB, which is also copied under the sequencer's mutex. Pacing cannot remove that;
a transaction that spans several records could, and [later did](large-commits.md). The peak of 890 MiB of resident memory was not addressed.
