# A statement followed a new row's key change after a load had deleted its own row

**Found by** a model tester of large statements, and left open by [the first fix](bug-statement-changes-row-inserted-after-load-deletion.md). A model tester of row locks
met it again in 2 of 64 random comparisons with PostgreSQL 17.

**Effect.** A `READ COMMITTED` statement waits. A load deletes one of its later rows, the key is inserted again, and the new row gets another primary key. The statement then
changed, deleted or returned that row.

**Cause.** A statement looked for a load's deletion only at the key that it locked. It follows a key change before it locks anything.

**Fix.** Before it follows a key change, it also looks for a deletion of the old key by the loads before that commit. The lookup is now a method of the engine, so
`find_relocation` stays synchronous.

| Option | Verdict |
| --- | --- |
| `40001` for any key change after a deleting load | It would also fail statements whose row the load left alone |
| Lock the old key first | The statement would wait for an unrelated insertion |

**Cost.** Following a key change takes two more lookups under a mutex, and one read for each deleting load that it spans. Other row locks test one more branch.

**Test.** The last two in `tests/cluster/test_rows_deleted_by_loads.py`.
