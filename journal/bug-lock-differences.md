# Row and table locks differed from PostgreSQL

Found by a model tester of transactions.

`FOR UPDATE` returned a row as its own statement had written it, and now skips it. With a transaction snapshot, `FOR KEY
SHARE` noticed only a changed primary key, and now compares all unique keys. A sorted cursor on a view locked all rows
at once; the binder now moves the sort into the view, below the locks. A first fix did so
only for plain columns. A snapshot older than `DROP NOT NULL` used the
rebuilt index and got `40001`, and is now planned without it.

A check for children locked their table for writing, which now only referential actions do. A child that only changed
its primary key locked its parent, because a concurrent search for children could otherwise miss it. That search now
repeats if a row has left its key. This costs one more read for each stale index entry that it meets.

`UPDATE` and `DELETE` evaluated `WHERE` for all rows before the first write, so a correlated `FOR SHARE` subquery on
their own table found rows that PostgreSQL skips as already changed. Such a statement now writes each row before it
tests the next, and its scans read the original rows.

A statement that had waited for a row kept the lock on its key after the row was deleted or moved, which blocked an `INSERT`
of that key. It now releases that lock.

A later model tester found that a query locked its tables before its views. So a reader deadlocked the usual migration, which drops a
view, alters its table and creates the view again. The relations that a query names are now locked first, then those inside its views. A
first fix used the order of binding, which the same tester deadlocked with two views of one table. The second sorted by depth, so a
nested view's table followed that of the next view, and a model tester of clients deadlocked a migration of both. Each view is now completed in turn.

**Left,** both from that tester and also in 0.2.0, with tests that are expected to fail. A statement is bound before its locks are known, so
one that needs uncommitted DDL fails instead of waiting. `ALTER INDEX ... RENAME` and `SET STATISTICS` take an exclusive lock. No fix was tried.

**Tests.** `tests/sql/test_session_schedules.py`.
