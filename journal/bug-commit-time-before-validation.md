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
that its voters remember.

**Third attempt.** Log nodes forgot that reading when they restarted. They now store it in the flush mark, rounded up to half a lease,
and a rebuilt node takes it from its peers. A new primary repeats it in its heartbeats until its first record has committed. The
clock of an idle primary could also be set back unnoticed: the sequencer now samples it every 50 ms, and writes a record with the
time before the step and one with the time after it.

**Fourth attempt.** A model tester of the fault promises found two more forms. After a restart, a log node rebuilt its finer levels from
a log that had only the second occurrence of a time, and preferred them; an uncertain interval of the stored level now takes precedence. And a
brief step of all clocks by hours into the past erased the correct times; their ranges are now kept, also in checkpoints, and stay uncertain.

**Rejected.** Storing only the difference between the clocks of the primary and the log node. It needs no periodic write, but misses a
step of all clocks during a restart, as on a single machine.

**Costs and limits.** An idle log node syncs one block twice per lease; a busy one synced its flush mark more often already.
The record's checksum is now computed under the append mutex, like its copy. After a step of over an hour
that the log node's clock shares, only the times within an hour before an erased record are uncertain; otherwise one far-future reading would
make every timestamp uncertain.

**Tests.** `test_a_commit_with_a_slow_validation_has_the_time_at_which_it_became_visible`, `RecordTimesTest`,
`tests/faults/test_extract_times.py`.
