# Offloading large statements

**Problem.** A statement that examined more than 100,000 rows failed on the primary, and the scan endpoint refused writes. So an ORM's
`count(*)` failed, no query's result could be stored, and each endpoint's error named the other.

## When to offload

The primary runs the statement until it exceeds the budget, and only then offloads it. That wastes up to 100,000 row reads, but needs no
estimate, and nothing that worked before comes to depend on a worker. Statistics could later skip the attempt.

A query may have produced rows by then. Hashing the sent rows and subtracting them from the worker's result would need no buffer, but it fails for
`LIMIT` without an order. The primary instead withholds the first 8 MiB (`DeferredOutput`). Plans with only point lookups get no such node.

## What a worker gets

| Question | Choice | Rejected |
| --- | --- | --- |
| The query of an `INSERT` or `UPDATE` | The whole text; the worker moves parse nodes into a template (`source_query.cc`) | libpg_query's printer changes some queries |
| Definitions | The catalog at the newest position, plus the transaction's changes | Only the plan's relations: `regclass` output and privilege functions would be wrong |
| Own writes | Sent with the request; scans ask for the ranges between the written keys | Refusing them: dbt fills a small table and joins it to a large one in one transaction |
| The result | One response, bounded by the budget, so any worker can repeat the request | A stream needs state on the worker, and the primary's work would grow with the result |
| Cancellation | Each request has a connection, whose end stops the work | A cancel message can be lost, and a dead primary sends none |

A query on a table with uncommitted changes stays on one worker, because fragments read the log's catalog.

## Writes

**Few rows.** For `UPDATE` and `DELETE`, workers return only the matching keys. The primary runs the same plan again with the target's scans restricted to
those rows, so locks, rechecks, foreign keys and `RETURNING` need no second implementation. The predicate is evaluated twice, so one with `LIMIT` or
`random()` is refused. Scan batches have no keys; for a table without a primary key the worker's row executor supplies them, on one thread.

**Many rows.** The worker pipes the result, as `COPY` text, into the existing load driver. That spools it first, so repeated tasks read the same rows.
The load stops before its publish and waits for the commit. Publishing at the end of the statement would have been simpler, but most drivers open
a transaction, and a later error in a pipeline must undo the write. The primary appends both the publish and the abort, so it always
knows the outcome, even if the worker's response is lost.

A large `UPDATE` has `BeginLoad::snapshot_lsn`. The driver's check at the seal and the primary's check of later commits, both built for
`--on-conflict fail`, now also find a key that was written after the snapshot. One trap: a publish does not wait for a lock on a row that the load leaves
as it is. For these loads it must, or a commit between the last check and the publish would be overwritten by the old value.

Under `READ COMMITTED` such keys are now [corrected](large-writes-beside-transactions.md) instead.

## After DDL in the same transaction

Django sets a default, fills the column and adds `NOT NULL` in one transaction. A load is visible only at the commit, so the last step could not see its rows. Making the publish and the
DDL one record would need every later statement to read an unpublished load. But the DDL already excludes all other users of the table. So loaders copy it to a staging table, the write is loaded into
that, the transaction takes it over, and the affected constraints are validated as for `ADD CONSTRAINT`. It costs a copy of the whole table, and later `keep-newer` extracts from before it are refused as after any rewrite. Not timed.

## Materialized views

A materialized view is a table with a view's definition, so indexes, grants and both executors needed no change. The alternative, a view with a
hidden table, would have needed a mapping in each of them. A refresh creates an ordinary view within its transaction, reads it as the owner, and drops it.

## Where `CREATE TABLE AS` spends its time

One run of `SELECT * FROM shipments WHERE shipment_id % 5 = 0` on 2 million rows, with 2 workers and 4 loaders of 2 threads, on tmpfs and with `disable_isolation=1`:

| Phase | Seconds | Busy threads |
| --- | --- | --- |
| The primary's attempt, up to its row budget | 0.45 | About 1.5 |
| The query and its spooling | 1.2 | 2, of one worker: a result of this size is not distributed |
| The load | 0.45 | About 5 |

- **Wrong guess: the text.** Tokenizing and converting it is a tenth of the loaders' CPU, and printing it about a fifth of the worker's. Typed rows would save about a sixth of the total.
  The phases run one after the other, and the longest on one worker, whose event loop and spooling alone take a third of its CPU.
- **There is no fixed wait** of 150 ms or more. With isolation on and a load average of 140, the same statement took 10 to 23 s, in which bulk work was paced.
- **The filter ran above the scan,** because `%` can fail, so all 27 columns of all rows were decoded. A positive constant divisor now counts as safe. The worker's CPU went from
  3.7-4.1 s to 2.6-3.3 s in three runs each, which were not alternated.

Ten times PostgreSQL's speed needs each fragment to be a map task of the load, so that no row passes one process. That needs fragments whose repetition returns the same rows, and was not built.

## Not done

- One worker encodes and spools the whole result as text.
- `MERGE`, `ON CONFLICT` and a second write in the transaction do not run as loads. The scan endpoint still refuses DDL and writes.
- A `CREATE TABLE AS` or `INSERT` with a large result runs its query twice: the first attempt stops when the result exceeds the budget.
- `INSERT ... SELECT` of up to 10 million generated rows is within the budget, so it still goes through the log (57 MB for 3 million rows).
- On 2 million rows, a count took 0.27 s with 1,000 uncommitted writes and 2.2 s with 20,000, because each adds a request. Deleting 2 rows took 0.41 s with a primary key and 3.3 s without.
- `CREATE TABLE AS` holds the one schema lock while it runs, so such statements run one at a time.
