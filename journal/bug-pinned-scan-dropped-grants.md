# A pinned scan lost its privileges on a dropped table

**Found by** a model tester of the clients.

**Effect.** After `DROP TABLE` and any `GRANT`, a `REPEATABLE READ` scan of that table failed with 42501.

**Cause.** Scans check the newest grants, and every change of grants erased those of dropped objects.

**First fix.** The catalog kept them, and erased them all beyond 1,000, so a scan that was pinned then was still refused.

**Fix.** The catalog records each object's last revocation. A dropped object that never had one loses its entry, and a scan
uses the entry of its own position, which grants no more. Of the others, the 1,000 with the latest revocations are kept,
with the position of the latest revocation that was forgotten. A scan before that position uses no old entry. So it is
refused only if more than 1,000 objects were both revoked and dropped after its snapshot.

**Cost.** Two more fields in the stored catalog.

**Rejected.** Using the grants of the position for a dropped table in every case: that would undo a `REVOKE` before the drop.

**Tests.** `test_dropped_relation_keeps_its_last_grants`, `test_dropped_relation_keeps_its_grants_among_many` and
`test_many_drops_undo_no_revocation` in `tests/cluster/test_scan_privileges.py`.

## A revoked role still read a dropped table

**Found by** a model tester of the second fix, which caused it, and by reading. No release had this bug.

| Effect on a pinned scan | Cause | Fix |
| --- | --- | --- |
| It read a dropped table after `REASSIGN OWNED` or `DROP OWNED` of its role | Those statements saw no entry for the table, so the scan used the old one | Their record names the roles, and the catalog keeps its position. The roles are removed from all entries of dropped objects |
| It read through a dropped view whose owner had lost the table | `REASSIGN OWNED` gave the view to a role that could read the table | Only existing objects get the new owner |
| It ignored a `REVOKE` that committed after the drop | Without an entry to compare with, the change did not count as a revocation | It does, and the entry then grants nothing |

**Cost.** One more field in the stored catalog, and in the record of an access change.

**Tests.** `test_role_loses_its_dropped_tables` and the three tests after it.

**Left.** The record does not tell the two statements apart, so `REASSIGN OWNED` also takes the role's plain grants on dropped tables, and
its pinned scan of one fails with 42501. Release 0.2.0 fails there too. A fix needs another field in the record and in the stored catalog,
which was not added for a refusal. `test_reassign_owned_keeps_a_grant_on_a_dropped_table` is expected to fail.
