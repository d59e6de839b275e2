# Confirming reads without a clock

## Problem

The primary answered reads under a lease on `CLOCK_MONOTONIC`, which stops during a suspend. After a suspend and a
failover, the old primary returned a stale row. `CLOCK_BOOTTIME` counts a suspend, and the runtime now uses it for all
leases and timers. But the clocks of a frozen virtual machine may all stop, so no lease covers that.

## Design

A reply waits until a majority of log nodes has answered, in the primary's term, a request that was sent after the
statement began.

- If the reply waits for a record that has not been sent yet, that record's commit is the proof. So writes pay nothing.
- Otherwise the reply joins the next round. If entries are waiting to be sent, the round is their append. If not, it is an
  empty append, which the log nodes answer without a sync; at most one such round is in flight.
- A statement is confirmed once, not for each part of a large result. `BEGIN` and `Parse` read nothing and are not.
- A transaction that holds row locks is confirmed when it ends, because a round trip per statement would prolong its locks.

## Measurements

The booking mix with pgbench on 50,000 rows, 4 s per run, three alternating runs of each variant. The 32-core machine was
shared with compilers (load average 75-90), so only differences of about a millisecond mean anything. The figures are the
range of the three runs, in ms from sending a transaction; CPU is that of the primary and the log nodes.

| Traffic | Variant | Write p50 | Write p99 | Read-only p50 | Read-only p99 | CPU µs per transaction |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000/s, pipelined | lease | 2.5-3.3 | 10.9-17.8 | 1.2-1.6 | 9.1-14.1 | 195-214 |
| | quorum | 2.7-3.1 | 10.2-15.7 | 3.0-3.8 | 11.7-20.0 | 196-226 |
| 3,000/s, one statement per round trip | lease | 2.4-2.9 | 9.8-17.8 | 0.6-0.7 | 3.8-5.9 | 581-632 |
| | quorum | 3.8-5.0 | 13.2-21.2 | 1.8-2.2 | 7.0-10.2 | 635-673 |
| 300/s, pipelined | lease | 1.4-1.6 | 4.6-8.1 | 0.6-0.7 | 2.7-3.7 | 1,749-1,782 |
| | quorum | 1.5-2.3 | 4.9-16.5 | 0.8-1.0 | 2.2-4.5 | 1,680-2,121 |

Under load a read costs as much as a write, because it shares an append and so waits for that sync. On a quiet log it
costs 0.3 ms. Pipelined writes show no difference. A transaction of single statements pays one round for its first
statement that reads before it has a lock.

With the night's own client at 8,000/s, pipelined, the primary used 109-125 µs per transaction with the quorum and 111-124
with the lease; the log nodes used 46-53 and 47-59. `night-after-the-release.md` has the method. That machine was saturated
too: the latency at 30,000/s on a quiet machine has not been measured, pipelined or interactive.

## Decision

The quorum is the default: the commit latency of the booking mix is unchanged, and a stale read is a wrong answer. The
lease alone remains as `disable_read_confirmation`. Confirming every statement of a transaction that holds row locks, and
sending rounds on the heartbeat connection so that they skip the sync, were not measured.
