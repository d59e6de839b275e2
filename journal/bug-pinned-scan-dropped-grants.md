# A pinned scan lost its privileges on a dropped table

**Found by** a model tester of the clients.

**Effect.** After `DROP TABLE` and any `GRANT`, a `REPEATABLE READ` scan of that table failed with 42501.

**Cause.** Scans check the newest grants, and every change of grants erased those of dropped objects.

**Fix.** The catalog keeps them, and erases them all when there are more than 1,000. It does not record the order of drops,
so a scan that is pinned at that moment is still refused.

**Rejected.** Using the grants of the position for a dropped table: that would undo a `REVOKE` before the drop.

**Test.** `test_dropped_relation_keeps_its_last_grants` in `tests/cluster/test_scan_privileges.py`.
