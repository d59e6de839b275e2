# A page server took no move after one copy had not fitted

**Found by.** A model tester of the operator's tools. Release 0.2.0 passes.

**Symptom.** A drain did not end, although its destination was empty and the table that had not fitted there was dropped.

**Cause.** A server reported a full disk until it had room for the failed copy.

**Fix.** That report also ends when the copy's table is dropped or truncated.

**Rejected.** An expiry, which would fill the disk with the same copy again and again.

**Limit.** While that table exists, smaller shards do not move to the server either, until it restarts
(`ExpectedFailureDrainsAnEmptyShardToAServerOnWhichALargerOneDidNotFit`).

**Test.** `PageServerRecoveryTest.DiskIsNotReportedFullAfterTheMapOfTheFailedCopyIsDropped`.
