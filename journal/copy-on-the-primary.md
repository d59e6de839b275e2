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

## What remains

In one run on a loaded machine, a million rows raised the p99 of concurrent updates from 2.2 ms to 8.0 ms during the `COPY`,
and their worst latency to 400 ms at its commit. Later commits queue behind the record in the log, and while recent versions
exceed half of `memory_bytes`. Pacing cannot remove that; a transaction that spans several records could.
