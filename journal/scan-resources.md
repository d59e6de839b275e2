# One scan must fail alone

## The problem

DuckDB's memory limit covers its buffer manager, and its interrupt flag is read between vectors. Four things escaped:

| Query | On 3262d73 |
| --- | --- |
| `repeat()` over 3,000 rows | 9 GB on a budget of 1 GiB: a vector's strings bypass the buffer manager |
| 40 nested subqueries, 300 joins, 1,200 `WITH` queries | Planning ignored timeout and cancel, and held its thread |
| A large `DISTINCT` | Spill ignored `reserved_disk_bytes`, and filled the log's disk |
| `LIKE` with `_` and many `%`; a slow function | One vector took minutes |

## Planning

Stacks of the hanging queries were in different passes each time, mostly below `FilterPushdown`.

| Option | Verdict |
| --- | --- |
| Limits on depth and joins | The time doubles with each level of one shape and is flat for its neighbour (40 correlated levels took 0.2 s), so any limit refuses good queries or misses a shape |
| Abandon the thread | It keeps a core and its memory for good. Reasoned only |
| Replace the hot functions with ones that check | Covers only the passes found so far. Reasoned only |
| A process for each query | Kills anything, but loses the shared caches and adds a start to each query. Reasoned only |
| Throw from `operator new` (chosen first) | Nearly every pass allocates. It costs one thread-local test per allocation |

Wrong guess: that every pass allocates. The 40 nested subqueries still hung, in a double visit of each aggregate's input
that has no filter to copy. That one method is wrapped as well.

The hook could [end the worker](bug-scan-planning-interrupt-in-noexcept.md) inside a `noexcept` function. Checks in the functions
that all passes share have replaced it.

## Memory and spill

A limit on the total alone would fail whichever query allocates next. DuckDB tells a connection when one of its tasks starts
on a thread, so large blocks and spill writes are attributed to a query. At the limit on memory, the query that holds the most
fails, and the others may exceed it by a bounded amount. So may one that has spilled less than 16 MiB. That matters for spill in particular: a small query evicts the blocks of an idle cursor, and
must not fail for it.

Wrong guess: that the strings come from the process's default allocator. Those of a chunk come from the database's, which
also serves the buffer manager, so both are counted together against twice `memory_bytes`.

Spill asks the file system for its free space before each write, so the workers of one disk need no coordination.
