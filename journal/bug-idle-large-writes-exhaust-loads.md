# 128 idle large writes made every load fail

**Found** by a model tester of large statements, from the code, and then reproduced: after 128 sessions had each run `BEGIN` and a large `INSERT`, `sidedb load` exited
with 75, and `CREATE INDEX CONCURRENTLY` and all further large writes failed with `53000`.

**Cause.** The catalog has room for 128 open loads, and an uncommitted large write keeps one for as long as its client likes.

**Fix.** The primary admits the loads of statements through a `MemoryQuota` by session role: 48, and up to 96 for roles within an equal share. The remaining 32 are left to
loads and DDL. The role that has used its share gets `53000`.

**Cost.** One role can have 48 large writes at a time instead of 128.

**Test.** `test_uncommitted_large_writes_of_one_role_leave_room_for_others`.
