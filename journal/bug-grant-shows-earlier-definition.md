# A grant showed a relation's earlier definition

**Found by** a model tester of the clients.

**Effect.** One transaction added a filter to a view, dropped a column and granted `SELECT`. On the scan endpoint, at a
position before that transaction, the role read the unfiltered rows and the dropped column.

**Cause.** A scan binds the definitions of its position, but checked only the newest grants.

**Fix.** If any relation of the statement, also one inside a view, has been redefined since the position, every privilege
must hold at the position too, with the memberships of that time. That covers `SET ROLE` to a role that was granted later.

**Rejected.** Always checking both positions: a plain `GRANT` must apply inside an open transaction, as in PostgreSQL.

**Cost.** The rule is per statement, so such a role is also refused if it reads only the columns that remain.

**Test.** `tests/cluster/test_scan_privileges.py`; its 12 refusals failed before the fix.
