# `--since TIMESTAMP` undid commits that were not yet durable at that time

**Found.** By a model tester of the fault promises, without any fault. An extract from the scan endpoint was loaded again with `keep-newer` and
its `now()`. In 40 rounds beside 8 writers, 12 acknowledged updates were undone.

**Cause.** A record had the time at which it became visible on the primary. A scan sees it only when it is durable.

**Fix.** Each record also has the primary's commit position and the time of its last advance. Log nodes keep these for the first and the last
record of each interval, and a commit precedes a time only if it was durable by then. Before it looks up a time, a load has the primary append
an empty record, which reports on the last commits. A model tester of the fix used up the reserve of a full log with these, so
they are refused there, like the load itself (`AnEmptyRecordDoesNotUseTheReserveOfAFullLog`).

**Rejected.** An empty record after every pause, which would double the syncs of a quiet log. Keeping the times of advances in the primary's
memory, which a failover loses.

**Costs.** Log records have format version 3, with 16 more bytes. A log node's index of times takes up to 13 MB more, and its checkpoint 3 MB more.
A model tester of the fix found that such a checkpoint no longer fitted into the fixed reserve of a full log disk, so the reserve now grows with
the index, as it does with the catalog (`LogSpaceTest`).

**Limits.** If the commit position advanced several times between two records, only the last advance was known. That needed [a further fix](bug-extract-skips-acknowledged-commit.md). The last records of a term needed [another fix](bug-extract-during-last-commit.md).

**Tests.** `test_a_commit_that_a_scan_could_not_see_yet_follows_the_extract`, `RecordTimesTest.ARecordPrecedesATimeOnlyIfItWasDurableByThen`.
