# A grant showed values that were overwritten before it

**Effect.** An administrator redacted a column and then granted `SELECT`. The role set `sidedb.snapshot_lsn` to an earlier
position and read the old values. History lasted 5 s, but retention holds extend it to days.

**Cause.** The privileges of the position were checked only if a relation had been
[redefined](bug-grant-shows-earlier-definition.md) since. An `UPDATE` or `DELETE` redefines nothing.

**Fix.** Every statement at an earlier position needs its privileges both there and now, with the memberships and view
owners of each time. That deletes the comparison of definitions.

**Rejected.** Exempting `REPEATABLE READ`, where PostgreSQL applies a new grant to the old snapshot. A role needs no
privilege to open such a transaction, so it would leave the same leak. The cost is that a transaction on the scan endpoint
must be restarted to use a new grant.

**Test.** `test_grant_does_not_show_overwritten_values` in `tests/cluster/test_scan_privileges.py` has five ways to gain
the privilege and four ways to read. It replaces a test that required the old behaviour.
