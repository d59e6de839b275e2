# `loads list` showed the table of a finished index build as "(dropped)"

**Found** by a model tester of the manual and the gateway.

**Cause.** A build loads a staging table, which is dropped when the index takes over its map. The command looked the load's map up as a table.

**Fix.** It shows the table that owns the map. "(dropped)" remains once that map is gone, as after `DROP INDEX`.

**Test.** `test_a_finished_index_build_is_listed_with_its_table`.
