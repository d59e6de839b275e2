# Bulk work did not yield to a backlog of transactions

**Found by** a model tester of scale, on 405b6710. At 6 billion rows, a load went on at 1 to 4 GB/s while transactions waited for 16 s, and the
latency target rose from 26 to 184 ms. Two cases with `pgbench -R` beside scans showed it on one machine: a primary that gets 30% of its CPU time, and a
client behind a proxy with a round trip of 3 ms. The token buckets had kept the rule, and all of these causes.

| Cause | Fix |
| --- | --- |
| A request's wait for the event loop counted as idle time, so a slower primary had idler sessions | A request begins at the loop's previous poll, or at the end of its sleep. The wait now also counts as latency |
| A round trip counted as idle time, against a constant threshold of 10% | 1.5 times a session's shortest gap is its round trip |
| The rule ended after 10 s, or after one tick with idle sessions or without a transaction | It ends after three ticks with idle sessions. The 10 s start only once the estimated backlog is zero |
| A suspect kept all other limits from falling by more than 4% in a tick | After 0.8 s above the target, all limits fall |
| `bulk_limit_millithreads` showed the inactive limit | It shows the minimum |

**A closed-loop client** looks like a backlog that never drains. The difference is in the history: before a backlog, throughput equals the arrival rate. So
the detector adds up what was served below that rate, and a backlog is certain until that has been made up. A closed-loop client that replaces a faster
workload within a second or two is mistaken for one, which is why the rule ends after 5 minutes in any case.

| Rejected, by reasoning | Why |
| --- | --- |
| `SO_TIMESTAMP` | It needs `recvmsg()` with control data on each read, through TLS too |
| The round trip of `TCP_INFO` | It ends at a proxy or a gateway |
| Saturated event loops as the signal | One long query saturates a loop too |
| Idle time without round trips alone | A client with a constant pause would never seem idle. So the whole gaps must also have shrunk |

**Result.** On a quiet machine, scans used 4.5 and 4.6 cores before the two backlogs, and 0.52 beside them, from the first or second sample of a second on. The
targets did not change. The cost is one more reading of the clock for each poll, which was not timed.

**Tests.** `bulk_governor_test.cc`: `YieldsToABacklogOfClientsWithALongRoundTrip`, `StaysAtTheMinimumUntilALongBacklogHasDrained`, `ASuspectDoesNotProtectTheOtherLimits` and the two
of closed-loop clients. `delay_trace_test.cc` has the two kinds of waits. No test covers the event loop's part, because it would depend on durations.

**Still open.** A client that queues transactions although it has idle connections is invisible; see [the latency target](latency-target.md).
