# SQL execution on the primary

## Problem

100,000 booking transactions per second on 8 cores leave 80 µs of CPU for a whole transaction, system calls and the log
included, so about 5 µs for each of its statements in the SQL layer. A row read, a lock wait and `nextval` may suspend.
Joins and subqueries must fit into the same structure later.

## Operators

Both options were only reasoned about.

- *Pull-based cursors* need a plan class and a cursor class per operator, and an allocated cursor tree per execution.
  They would suspend a portal for free.
- *Push-based coroutines* (chosen): a node awaits its consumer for each row, and rows travel in one slot array. State
  lives in coroutine frames, so a plan is immutable and shared, and a nested-loop join is a call inside a consumer. The
  cost is that a portal with a row limit computes all its rows first, which the row budget and `memory_bytes` bound.

Expressions are evaluated by a plain recursive function. Only a tree that contains a suspending function takes the
coroutine path, and both paths share one state class for short-circuit rules.

In a profile of the booking mix (pgbench, prepared, pipelined, 200,000 cached rows), plan execution with the engine's
reads, locks and writes was 22% of the primary's 94 µs of user time per transaction. A transaction averages 3.7 planned
statements, so that is about 5.5 µs each. Pipeline prefetch was another 7%, nearly all of it row cache lookups. The
largest single symbol of the process was the allocator, at 10%; pooling coroutine frames was not tried.

## Plan validity

A schema version number cannot tell a transaction's uncommitted DDL from another transaction's after a rollback: both
get the same next number. A plan therefore holds the immutable `Table` objects that it was built from and compares
pointers, which also keeps it valid across DDL on other tables.

A `REPEATABLE READ` snapshot that is older than an index sees none of its entries. Such a statement is planned again
without the indexes whose ids were allocated after its snapshot.

## Simple queries

Literals are replaced by parameters using the lexer alone, and the plan is cached under the resulting text.
libpg_query's own normalization does not return the literals and also replaces `ORDER BY` positions. Any failure of
the parameterized text falls back to the original, so the rules need only exclude a changed meaning.

User CPU time of the primary per `amend_booking` transaction, one statement per round trip, 64 pgbench clients, three
alternating runs of 3 s. The machine (AMD EPYC, 32 cores) had a load average above 30 from other work.

| Protocol | µs per transaction |
| --- | --- |
| Simple, cache keyed by the exact text | 322, 385, 397 |
| Simple, literals extracted | 150, 148, 137 |
| Prepared | 97, 105, 88 |

## Row identity under READ COMMITTED

Versions belong to keys, so a statement that waited for a row took whatever its key held afterwards. If the row had got
another key, the update was lost; if the key had been deleted and inserted again, a row outside the snapshot was updated.
The options were only reasoned about.

- A forwarding key in the tombstone changes the storage format, and a later insert at the key hides it.
- Restarting the statement with a new snapshot finds the row, but also rows that PostgreSQL would not see, and a
  `SELECT FOR UPDATE` may already have sent rows.
- `40001` breaks the promise that READ COMMITTED does not fail that way.
- An in-memory list of each commit's deletions and key changes (chosen, `RowRelocations`). Only statements in progress
  need it, so it is dropped at the oldest snapshot and never logged. Without such a commit since the snapshot, a row
  lock pays two atomic loads.

## Errors in constant expressions

PostgreSQL folds constants while it plans, with the parameter values. Plans here are shared, and literals become
parameters, so a plan lists the expressions that contain an operation on constants and each execution folds those first.
The casts of a single-row `INSERT` are exempt, because the row is evaluated first anyway.

## Wrong guesses

- `ON CONFLICT DO NOTHING` first skipped any visible row without locking it. Under `REPEATABLE READ`, PostgreSQL
  reports `40001` if that row has a newer version; running the concurrency tests on both servers showed it.
- The executor's row was first named `Frame`, like the RPC frame in the same namespace. The linker merged the two
  `Result<Frame>` instantiations; every release test passed, and only a UBSan run of the same tests found it.
