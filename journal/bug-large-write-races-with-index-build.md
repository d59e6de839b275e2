# A large write got 55P03 beside an index build

**Found by** a model tester of schema changes, twice in five minutes. A loop of large updates beside `CREATE INDEX CONCURRENTLY` gave it 14 times in 470 rounds.

**Cause.** The index became pending between the driver's reading of the catalog and its `BeginLoad`. The catalog answered as for `sidedb load`. A moment earlier or
later, the same DDL gives the documented `40001`.

**Fix.** The primary refuses a statement whose table has a pending index, so one that `BeginLoad` finds is a change of the table, and aborts the statement's load.

**Test.** `CatalogTest.APendingIndexAbortsAStatementAndDelaysOtherLoads`. No client can hold a driver inside that window.
