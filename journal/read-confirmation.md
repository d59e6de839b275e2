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
  That allowed stale rows, and [was changed later](bug-stale-read-under-row-lock.md).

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

### 30,000 transactions/s on a quiet machine

Commit 53a2ecf on 32 otherwise idle cores, with `run_night.py --table-rows 2000000 --loaders 8 --analysts 0 --refreshes 1
--idle-seconds 5`. Each row is one run, and gives its two idle periods, in ms from a transaction's scheduled arrival.

| Traffic | Variant | p50 | p99 | p99.9 | Cores: primary, log nodes |
| --- | --- | --- | --- | --- | --- |
| Pipelined | lease | 1.64, 1.54 | 2.87, 2.88 | 3.7, 5.2 | 4.04, 1.35 |
| | quorum | 1.73, 1.61 | 3.02, 2.90 | 4.0, 4.5 | 4.02, 1.33 |
| `--interactive` | lease | 2.44, 2.17 | 5.86, 4.68 | 10.6, 6.2 | 6.24, 1.33 |
| | quorum | 3.51, 3.32 | 8.19, 12.8 | 37, 35 | 6.09, 1.27 |

The quorum costs no CPU. Pipelined, it adds under 0.1 ms to the median. With one statement per round trip it adds 1.1 ms,
about one commit, to the median, and 2-8 ms to the p99. So it alone takes such clients from about 5 ms to well above it.

## Decision

The quorum is the default: the commit latency of the booking mix is unchanged, and a stale read is a wrong answer. The
lease alone remains as `disable_read_confirmation`. Confirming every statement of a transaction that holds row locks was
not measured.

## Rounds without a sync

The design above made an interactive amendment wait for two log syncs. Two changes followed:

- A requested round always has requests of its own, empty appends, which a log node answers without writing. On a busy log
  they are at least half a send interval apart, and share the packets of an append that is due earlier.
- A statement notes the next round's number when it begins, and each append starts a round. So a round that starts during a
  cache miss counts, and the statement then requests none.

pgbench at 30,000 transactions/s on 4 million rows, with the logs on the disk. One run of 2-3 s each, on 28 cores of a shared
machine whose other work was suspended. The later build also had the second segment format. Latencies are p50 / p99 in ms.

| | Interactive amendment | Interactive creation, which needs no round | Listing | Log nodes and log writer, µs per transaction |
| --- | --- | --- | --- | --- |
| Before | 3.59 / 6.8 | 2.03 / 4.4 | 1.76 / 4.0 | 56 |
| After | 2.62 / 5.6 | 1.96 / 4.4 | 0.68 / 2.4 | 70 |

| Not kept | Why |
| --- | --- |
| Confirming a transaction only at its end | A frozen primary would return a stale row inside `BEGIN`, which many drivers send for every read |
| Trusting the lease if the log nodes share the primary's clock | It is exact, but helps only a cluster on one machine |
| Rounds 150 µs apart instead of 300 | p50 was 3.65 ms against 3.51, in a noisy period with alternating quarter seconds |
| A loop and a port for rounds on each log node | Not built: it would add three wake-ups to each round that now shares an append's |
