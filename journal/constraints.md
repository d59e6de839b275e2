# Enforcing constraints

Code: `src/sql/constraints`. Tests: `tests/sql/test_concurrent_constraints.py`. Benchmark:
`bench/measure_schema_changes.py`.

## The problem

A transaction's writes are private until it commits, an index may hold stale entries, and rows have no header in which a
lock could be stored. Constraints must still wait and fail as they do in PostgreSQL, and cost nothing on tables that have
none.

## Unique indexes

- A second entry format, with the value as key and the primary key as row, makes the check a cached point read. But a
  stale entry and a current one then share a key, so loads, the sweep and the scan node would each need a second path.
  Not built.
- **The ordinary entries, and a lock on the value (chosen).** A writer locks the encoded index columns as a key of the
  index's map, reads the entries with that prefix at the newest commit, and verifies each against its row. A writer that
  removes a value locks it too, so an insert waits for the outcome of a concurrent delete.

Rows are locked before values. `ON CONFLICT DO UPDATE` would invert that order, so it searches without the value lock
first, and takes it only if it finds no row. It can still deadlock with a delete of a row that appeared between its two
searches.

Each check is a range read from a page server, which made an `INSERT` of 10,000 rows take 1,355 ms, against 354 ms without
the index. After its first 16 rows a plain `INSERT` therefore only locks the values, and reads 128 of them concurrently.
That gave 620 ms against 321 ms, on a table twice as large; both runs shared a heavily loaded machine. The searches of a
cascading delete are still sequential.

## Foreign keys

Writes queue events, which run in order at the end of the statement, so self-references and data-modifying `WITH` queries
work. A child locks its parent `FOR KEY SHARE`. A parent's delete or key change conflicts with that lock, so once it holds
its row, no new child can appear.

Two interleavings, found by reasoning before any test, would have left orphans:

- The search for children reads an index in batches. With an index on `(parent, rank)`, a concurrent update of `rank` can
  move an entry behind the cursor without touching the parent. So all batches read at one LSN, and an entry leads to the
  newest row whether or not it is stale by then.
- A child that gets another primary key would be missed in the same way, so such an update locks the parent too.

A deferred event only verifies the current rows. It is therefore harmless after a rollback to a savepoint, and the queue
needs no undo log. In return, events that `SET CONSTRAINTS` has run are run again at the commit, because the write that
satisfied them may have been rolled back.

## Binding

Cascades form cycles, so constraints are not part of a plan. A session binds them per table definition on first use. The
plan nodes of a table without constraints test one flag. Five alternating runs of a transaction with two inserts, an update
and a read took 30.5 to 41.8 µs of the primary's SQL threads before, and 31.6 to 38.8 µs after: no difference within that
noise.
