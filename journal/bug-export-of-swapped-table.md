# `export --since` returned the changes of another table

**Found by** reading the completeness check, and then by `test_ddl_under_a_hold_of_all_tables`.

**Effect.** After `ALTER TABLE others RENAME TO items`, `--table items --since N` listed the changes of the former `others`, if a hold at `N` covered both tables.
A consumer applied them to its copy of the former `items`. An export's own hold covers one table, so it refused that case.

**Fix.** The export is refused if the name meant another relation at `N`.

**Also tested, without a finding:** loads of each mode, reverts and their reverts, large `UPDATE` and `DELETE`, failovers and restarts of page servers between
exports, with flushes and merges every 200 ms, in seven seeds (`SIDEDB_EXPORT_SEEDS`); and 14 other schema changes.
