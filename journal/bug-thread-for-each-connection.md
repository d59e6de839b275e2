# A burst of statements started a thread for each connection

**Found** by a model tester of limits. 1,500 connections each sent one `INSERT` of 100 rows just after one long statement. The primary started 900 threads and grew to 1.9 GiB.

**Cause.** After a long section the monitor [detaches](statement-stalls.md) sections of 0.1 ms too, and each detach without a spare thread started one. A thread whose section had ended waited for the loop
behind all ready sessions, so during a burst none became spare. Each has about 1.5 MiB of heap pages.

**Fix.** A loop starts a thread only while it has fewer than 4, or all loops together fewer than 96. Otherwise the loop goes to a thread whose section has ended. If there is none, the section stays on the loop,
and the monitor tries again at its next sample.

| Option, all reasoned only | Verdict |
| --- | --- |
| Always prefer a thread whose section has ended | Long statements would pass the loop to each other, ahead of transactions |
| Bound only the threads that wait for the loop | 1,000 slow calls at once would still have 1,000 threads |
| A limit for each loop | Either too low for a single loop or too high for 32 |
| A limit for the process, and a few threads for each loop | Chosen |

A thread that gets the loop this way has already asked for a handover. That request must then be ignored, or the owner would leave the loop without a thread.

**Cost.** With about 90 long calls running at once, a further one stalls its loop until it or another call of that loop ends, including that loop's timeouts and cancel requests.

**Test.** `DetachableSectionTest.BurstOfSectionsSharesALimitedNumberOfThreads`. The tester's script now stays within the memory budget.
