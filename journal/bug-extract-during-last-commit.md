# `--since TIMESTAMP` undid the last commits of a term

**Found.** It was a recorded limit of [an earlier fix](bug-extract-misses-undurable-commit.md). A model tester of the fault promises then showed it
in 4 of 4 runs each after a failover and a restart, with a scan that began during the sync of the last commit.

**Cause.** Only a later record of the same primary told when a commit became durable. Without one, it counted from its append.

**Fix.** Heartbeats carry the time of the commit position. Log nodes store both in the flush mark and return them with their votes. If
that position is the end of the log, the new primary reports that time in its records. Otherwise it reports the commit of its own first
record, and a time between the append of the previous term's last records and that commit is refused, with the two LSNs to choose from.

| Rejected, by reasoning | Why |
| --- | --- |
| An empty record after each pause | The log's position would change without a request, also just after a commit on an idle cluster |
| Counting those commits as later | A load would silently skip the rows of a commit that its extract has |
| Refusing every time between the last commit and a failover | That is every extract of an idle cluster before a restart |

**Costs.** If a primary stops within about 0.2 s of its last commit, as a busy one does, the times until the next primary starts are refused. So are
those between the surviving log's last commit and an accepted loss of later ones. Heartbeats, votes and the flush mark have a new trailing field.

**Tests.** `test_a_time_at_which_the_last_commit_of_a_failed_primary_was_in_flight_is_refused`, the test after it, and
`RecordTimesTest.TheLastRecordsOfATermAreUncertainUntilTheyAreKnownToBeDurable`.

**Second attempt.** A model tester of the fix found that a primary which failed between its first record and its next heartbeat made all times since the
last commit uncertain. The known time now also applies if only one such record follows (`test_a_time_before_a_primary_that_fails_just_after_its_election_is_exact`).

**Still open.** Only [loads with a key of those commits](bug-extract-refused-after-failover.md) are now refused. The remaining refusals break the promise that every whole second has a position (`test_a_time_in_the_outage_of_a_busy_primary_is_exact`).

Also open, found by a model tester of histories: the second attempt infers from the size of the gap that it has no commit. That fails after two such primaries, or one
whose name has 34 bytes or more (the variant `[2]` of its test). Log nodes could advance the known position over a term's first record. That was not tried: the record may
be on a branch that is discarded, and together with the inference it could then hide a commit, which is worse than a refusal.
