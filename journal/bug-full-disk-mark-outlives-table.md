# A page server took no move after one copy had not fitted

**Found by.** A model tester of the operator's tools. Release 0.2.0 passes.

**Symptom.** A drain did not end, although its destination was empty and the table that had not fitted there was dropped.

**Cause.** A server reported a full disk until it had room for the failed copy.

**Fix.** That report also ends when the copy's table is dropped or truncated.

**Rejected.** An expiry, which would fill the disk with the same copy again and again.

**Smaller shards.** While that table existed, they did not move to the server either, so a drain could wait forever. The server now reports its remaining room.
It takes shards of less than half of that if no other server can, but none for balance, which would use up the room for merges
(`DrainsAnEmptyShardToAServerOnWhichALargerOneDidNotFit`).

**Test.** `PageServerRecoveryTest.DiskIsNotReportedFullAfterTheMapOfTheFailedCopyIsDropped`.
