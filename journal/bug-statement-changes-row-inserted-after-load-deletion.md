# A statement changed a new row at a key that a load had deleted

**Found by** a model tester of large statements, who compared waiting statements with PostgreSQL 17 while large writes changed their later rows.

**Effect.** A `READ COMMITTED` `UPDATE`, `DELETE`, `MERGE` or locking `SELECT` waits for a row. Meanwhile a large `DELETE`, a `replace-table` load or a revert removes one of
its later rows, and anything inserts that key again. The statement then changed, deleted or returned the new row, if that satisfied its `WHERE`. After a small `DELETE` it skips the row.

**Cause.** [Row identity](sql-execution.md#row-identity-under-read-committed) rests on the list of each commit's deletions. The primary does not know a load's keys.

**Fix.** The list also has the positions of the publishes that can delete rows. A statement that locks a row newer than such a publish, with a snapshot older than it, reads
the key at that position, and records a deletion if there was no row. The read lease covers the position while an older transaction may lock rows of that table.

| Option | Verdict |
| --- | --- |
| Give `40001`, or restart the statement | It would also hit rows that were only updated, and a restart deletes the new row too |
| Lease the position for every older snapshot | An idle reader would keep each generation of a table that loads replace |
| No lease | The bug returned after 7 s of waiting |

**Cost.** Each row lock compares one more position. Only a statement that spans such a publish reads from page servers for it.

**Left open** here, and [fixed later](bug-statement-follows-key-change-after-load-deletion.md): the new row was still followed if its primary key had changed too.

**Test.** `tests/cluster/test_rows_deleted_by_loads.py`. The comparison then had no other difference in 354 cases than `40001` and `54000`.
