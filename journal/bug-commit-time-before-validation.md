# `--since TIMESTAMP` overwrote later commits

**Found.** By a model tester of the fault promises, in three forms. A `keep-newer` load overwrote a `SERIALIZABLE` transaction
that had committed after the extract. If its validation took over 10 s, the load overwrote other sessions' commits too. So it
did after a failover to a standby whose clock was 30 s behind.

**Cause.** A record took its time before its validation. Log nodes took a time that was over 10 s out of order for a corrected
clock, and erased the later times.

**Fix.** The sequencer stamps each record after its effects have become visible. Times that occur twice, after a step back of
over a second, become one uncertain interval, so a load that names one is refused with the LSNs to choose from.

**Second attempt.** A model tester of the fix found that a slower standby went unnoticed if the old primary had committed nothing
after the extract. Heartbeats now carry the primary's clock, and the first record of a term has at least the last such reading
that its voters remember. They forget it when they restart.

**Costs and limits.** The record's checksum is now computed under the append mutex, like its copy. A step of over an hour still
erases the later times if they are also over an hour ahead of the log node's clock; otherwise one far-future reading would make every timestamp uncertain.

**Tests.** `test_a_commit_with_a_slow_validation_has_the_time_at_which_it_became_visible`, `TimesThatAClockRepeatsAreUncertain`.
