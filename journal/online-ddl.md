# DDL on large tables

Code: `src/sql/ddl/staged_building.cc`, `src/primary/ddl`, `src/bulk_load/table_copy_source.cc`. Tests:
`tests/cluster/test_large_table_ddl.py`. Benchmark: `bench/measure_schema_changes.py`.

## The problem

An index built inside a transaction is one log record and lives in the primary's memory. Loaders can build it instead, but
they load only committed maps, while DDL must stay invisible until its transaction commits, and vanish if it does not.

## Where the built data lives

Only the chosen option was built.

- An invalid index in the table's definition, as in PostgreSQL. Every reader of the catalog must skip it, a load needs a
  list of the maps that it fills, a rewrite has no place for its rows, and a crash leaves it to the operator.
- **A staging table (chosen).** The primary commits a hidden table outside the transaction, and an ordinary load fills it.
  The transaction's `PutTable` takes over its maps. Seal, publish, repair and placement need no change. The first record
  of a term drops all staging tables, so a failover cleans up by itself.

Staging maps have their own id counter, because the transaction may hold uncommitted ids from the ordinary one.

## Writes during an index build

- Catching up from the commits since the snapshot would keep them in the primary's memory for the whole build.
- **Writers maintain the index from the start (chosen).** A short transaction adds it to `pending_indexes`. The load then
  reads the table at its own begin record, and is published as `keep-newer` with that position, so a later tombstone wins
  against a loaded entry.

Writers check a pending unique index against whatever it holds, which is complete only after the publish. So after the
publish the build waits for the open writers, and page servers then search the index for adjacent equal values. A
`GROUP BY` on a scan worker would find the same, but needs memory for every value.

## No step excludes writers

The first release locked out writers for each change of the definition, in attempts that grew to 1 s. One open
transaction gave all other writers a p99 of 530 to 630 ms.

- Attempts of 8 ms would bound the wait, but overlapping transactions would block the build for good.
  `DROP INDEX CONCURRENTLY` does that, because readers use the map that it drops.
- **Change the definition beside the writers, then wait for those that were open (chosen).** A statement with the old
  definition does not maintain the index, but it has ended before the load reads the table. Statements with the pending
  and with the final definition write the same map. A failed build removes the pending index, waits, and drops the map.

A statement with the old definition can leave behind an entry that one with the new definition has added. Readers verify
entries anyway. The search for duplicates assumed that there was none, and now compares the rows of both at one position.

## Validation

`CHECK`, `NOT NULL` and foreign keys become one query on a scan worker, which gets the transaction's uncommitted table
definitions with the request. Reading the table on the primary remains for small tables, for the transaction's own
writes, and for expressions that the scan endpoint refuses.

## Measurements

On a machine with a load average near 100, three runs each:

- Page servers first decoded the exported rows one by one: 0.96 to 1.28 s of CPU per million rows. Decoding whole pages
  takes 0.23 to 0.27 s, and cut `CREATE INDEX` from 1.4 to 2.2 s to 0.6 to 1.2 s. Loaders need 0.5 s. All columns are still
  exported, although an index needs few.
- Beside builds on 3 million rows, one client's updates of the indexed column had a p99 of 4.6 to 4.9 ms, against 3.3 to
  5.0 ms without. The primary's resident memory did not grow.

## Wrong guesses

- A rewrite first replaced the table's map in the transaction's catalog and then read the old one, which the session could
  no longer find.
- libpg_query's deparser omits necessary parentheses, as in `(a OR b) IS NULL`. Stored expressions now have them around
  every operand, and are bound again and compared with the original.
