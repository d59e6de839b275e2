# Concurrent large `CREATE TABLE AS` statements got the same staging map

**Found** by a model tester of the [fix for temporary tables](bug-temporary-table-blocks-ddl.md), before any release. With eight sessions, 6-8% of the statements failed with
`40001`. No wrong rows were seen.

**Cause.** A staging table takes the ids after the catalog's last one, and only the formerly exclusive schema lock kept two sessions from reading the same value. The second
definition then replaced the first, and both statements loaded one map. A restore's staging tables never had that lock.

**Fix.** One mutex covers the read and the append in both places. The earlier stress run had missed it, because its large copies hardly ever started together.

**Test.** `test_concurrent_large_temporary_tables_keep_their_own_rows`. It passes always with the fix, and needs the race to fail without it.
