# The disk space for an update load is not reserved

**Found by.** A model developer, as a limit of the check at the seal.

**Symptom.** If other writes take the space after that check, the load is published but not rewritten. Its shards free no replaced rows until there is room.

**Still open.** A reservation would have to hold against the flushes of transactions, which must never be refused for a load. One against uploads, copies and
merges alone needs a running estimate in each of these paths, and would still leave that case. It was not attempted. No row is lost or misread.

**Test.** `PageServerLoadTest.ExpectedFailureUploadsLeaveRoomForTheRewriteOfAPreparedUpdateLoad`.
