# A heavy writer beside paused page servers stopped all commits

**Found.** In a run at the limits. Both replicas of one table were paused, and 16 sessions kept inserting into it. They filled log disks of 100 MB
within seconds. Bookings on another table, whose servers were healthy, then failed with `53100` too.

**Cause.** Every commit had the same claim to the log's last space. Flow control does not help: it ignores a shard whose servers are all down,
so that such a shard cannot stop all commits.

**Fix.** A commit over 16 KiB needs additional free space: a third of the log that page servers have not flushed. So it waits, and then fails, when
that log takes three quarters of the space. On disks of 100 GB, the rest lasts for about 25 minutes of 30,000 bookings/s, by calculation.
Measured with 1,000 bookings/s, whose syncs take 4 KiB each, it lasted 5 s on disks of 100 MB and about a minute on disks of 1 GB.

| Option, reasoned about | Why not |
| --- | --- |
| A fixed share of the disk | A large transaction would lose it also while all page servers keep up |
| Lower each session's rate limit as the disks fill | The least limit, 1 MiB/s, times 160 sessions still fills them |
| Refuse only writes to the stopped shard | Every commit stays in the log, whichever shard it writes |

**Cost.** Commits over 16 KiB fail earlier, also those of sessions that write little. Writers of single small rows cannot be told from bookings, and
bookings still stop once they have used the rest.

**Tests.** `RetentionTest.HeavyWriterLeavesSmallCommitsAQuarterOfTheLogThatAStoppedServerFills`. Two tests in `test_full_log_disks.py` need a
full log. They now fill its last quarter with small commits, and assert the same as before.
