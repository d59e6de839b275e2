# A primary that reached only the log nodes kept its role

**Found.** By a model tester of the documented exceptions. With a firewall between the primary and both the page servers and the standby, no uncached row
could be read for 45 s, although the standby reached everything.

**Cause.** The primary decides on the health reports of standbys, which came only directly. It also had to reach its successor before it resigned.

**Fix.** A standby whose reports no primary accepts sends them to the log nodes, which keep them for 750 ms. A primary that misses a page server asks
for them. Two candidates that each reach a majority share a log node. The policy is unchanged, but a transfer for the sake of shards no longer needs a
call to the successor: its report has just shown that it runs.

The tester suggested that such a primary resign without a report. With dead page servers and a dead standby, it would then restart again and again, and
close its sessions for nothing.

**Cost.** Four requests a second to each log node, from a standby without a primary, and from a primary while a page server is down. If the successor dies
just after its last report, the old primary restarts and wins again. A stalled primary must still reach its successor, which needs the count of transfers.

**Test.** `FailoverTest.PrimaryThatReachesOnlyTheLogIsReplacedOnlyByAStandbyThatReachesAPageServer`.
