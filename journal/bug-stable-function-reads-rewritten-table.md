# A STABLE function read a rewritten table as empty

**Found** by a model tester of SQL. After a `REFRESH`, `RENAME VALUE` or `ADD PRIMARY KEY` that committed during the calling statement, the function found no row, and an
`UPDATE` stored NULL.

**Cause.** The function locks its tables after the snapshot, at which the table's new map has no rows. Only the higher isolation levels checked for that.

**Fix.** A statement of a function that is not volatile fails with `40001` if a table's map is newer than its view. It also uses no index that is newer. Reading the new
map at a later position was rejected, because the function would then see later commits of other transactions.

**Cost.** A `40001` under `READ COMMITTED`, also beside `REFRESH ... CONCURRENTLY`, where PostgreSQL returns the old rows.

**Test.** `test_stable_function_does_not_read_a_rewritten_table_as_empty`.

**A regression of the fix**, found by `test_released_backups.py`. The view compared a map's id with the catalog's last object id. Maps that loaders build have ids in a
range above all object ids, so after a restore every such function failed with `40001`. By the code, it did so after a rewrite on loaders too. For these maps only the
position of the publish counts.
