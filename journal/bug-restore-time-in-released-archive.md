# `restore --time` missed the clock steps that release 405b6710 had archived

**Found** in the code, during [the fix for new archives](bug-restore-time-after-clock-step.md).

**Symptom.** After a primary whose clock was ahead, a restore to a later time returned the state from before that primary, with exit code 0.

**Cause.** The check uses the head's list of steps, which that release did not write.

**Fix.** For the part of a timeline without claims, the restore reads the log from the requested time to the end of that part. A record that is more than a
second older than the first one after that time shows a step, and so does the head's own time. That log has no record at the moment of a step, so the times up to the next commit are refused too.

**Rejected.** Reading only where the checkpoints' times stall. A clock that catches up between two checkpoints leaves no trace in them.

**Cost.** Such a restore reads up to the whole retained log of that release once. It ends when that log has expired, and `--lsn` avoids it.

**Test.** `TimeThatTheClockRepeatedUnderAnEarlierReleaseIsRefused` in `tests/unit/archive/archive_writers_test.cc`.
