# A log node that was reached under two names counted as a majority

**Found.** By a model tester of the core, with a stale DNS record. A commit was acknowledged by one node, and lost.

**Cause.** Responses were attributed by address, and no message named its node. Page servers could count twice in the
same way.

**Fix.** The first frame of a connection names the expected node, and any other node closes the connection.

**Test.** `RpcTest.RunsNoRequestThatIsMeantForAnotherNode`.
