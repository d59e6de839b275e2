# `keep-newer` skipped a row whose commit was acknowledged before `--since`

**Found by.** A model tester that checked a record of requests, in 46 of 100 rounds of eight concurrent commits, without a fault. It was a recorded limit of
[an earlier fix](bug-extract-misses-undurable-commit.md), and release 0.2.0 passes.

**Cause.** A record reports only the last advance of the commit position. If there were several since the previous record, the commits of the earlier ones
counted as durable only from the last.

**Fix.** The next record is preceded by an empty record for each earlier advance, with that advance's time. Log nodes index these like any other, so no format
changes, and an idle log does not grow. The sequencer now reads a record's time together with the advances, before the record is visible. That is safe,
because a commit counts from its durability.

Advances after a term's last record are never reported. A time at which several of those commits were in flight now has two bounds, so
[the load's keys are checked](bug-extract-refused-after-failover.md).

**Rejected.** Two bounds for all such times, which would refuse loads on a healthy cluster.

**Costs.** 34 bytes of log for each such advance, and one more mutex in each append. An empty record can be sent ahead of its successor, which then waits for one
send interval and may cause another. After 200 bursts, at most 2 of the next 30 serial commits had one, or 8 with the cluster on one core. The booking night was not measured.

**Tests.** `test_a_commit_that_was_acknowledged_beside_others_precedes_the_extract`,
`RecordTimesTest.TheLastCommitTimeOfATermDoesNotApplyToItsOtherRecordsInFlight`.
