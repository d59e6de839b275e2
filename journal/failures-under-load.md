# Failures and maintenance at 30,000 transactions/s

Benchmark: `bench/measure_failures.py`. [Guarantees](../docs/guarantees.md#what-a-failure-costs) has the current figures.

## Problem

Every earlier failover figure came from eight clients, or from a pgbench that started after the election. None showed the backlog.

## The client

| Option | Verdict |
| --- | --- |
| pgbench | It aborts a client at `08007`, and checks no answer |
| A separate program with the night's client | It would repeat the night's loads, analysts and checks |
| **The night with `--gateway` and `--transaction-log`, and a script that causes the events** | Each run also checks every row afterwards |

The night's client closed its connection after any error, so the first run measured 256 logins. It now keeps a usable one.

## Runs

One quiet machine with 32 cores, 6 page servers and 256 connections. Both builds, of 91643b09 and 3df266d4, also had a bulk scheduler that was
not yet on main. Each row is one event. No run had a wrong answer or a failed query.

| Event | Rows; beside it | Hot keys | Pause, ms | Recovered after, s | p99 before, and of the worst 250 ms |
| --- | --- | --- | --- | --- | --- |
| Kill | 4 million; nothing | Copied | 158; 99 | 1.25; 0.5 | 3.1 and 248; 3.5 and 204 |
| Kill | 4 million; nothing, then 8 analysts | Not copied | 138; 104 | 0.5; 0.75 | 3.2 and 213; 4.5 and 143 |
| Kill | 6 million; refreshes, 40 analysts | Copied | 138 | 1.5 | 3.9 and 236 |
| Switchover | 4 million; nothing | Copied | 63 | 0.5 | 3.3 and 166 |
| Switchover | 4 million; nothing | Not copied | 96 | 0.5 | 3.3 and 198 |
| Switchover | 6 million; refreshes, 40 analysts | Copied | 67 | 0.5 | 6.1 and 181 |
| Silent primary | 4 million; nothing | Copied | 1,113 | 2.0 | 3.0 and 1,176 |
| Silent page server | 4 million; 8 analysts | Not copied | 2 | 0 | 3.8 and 11 |
| A log node is replaced | 6 million; refreshes, 40 analysts | Copied | 4 | 0 | 4.5 and 11 |
| A primary, a log node and a page server are silent | The same | Copied | 1,136 | Not within 4 s | 8.8 and 1,191 |

## What they show

- The guess was that a cold cache makes the recovery take seconds, and that the standby must follow the log. It does not at this size: the backlog
  is gone in half a second without any copied key. So that standby was not built. The copy of the hot keys again shows no gain. But only 6,000 to
  16,000 keys were hot after these few seconds, so a table of real size after an hour may differ.
- The worst latency is about 100 ms above the pause. The new primary resumes 256 sessions and prepares their statements while the backlog
  grows. That is the likely cause; it was not traced.
- After a crash nearly every connection gets `08007`: a pipeline includes its commit, and during the pause each connection has one under way.
- The backlog of a silent primary drains in 0.9 s, and that of a zone in 1.9 s. Hedged reads to the silent page server are the first suspect.
- The gateway takes 47 us of CPU for each transaction, or 1.4 cores.

## Slow nodes, and the time after a pause

Two nights of 10 million rows with refreshes and 40 analysts, on the same machine: A is dfd53189, and B adds the change of hedging below. No wrong answer or failed query.

| Event | Pause, ms: A; B | Worst p99, ms | Normal after, s | Thousands of commits/s in each 20 ms after the pause, A |
| --- | --- | --- | --- | --- |
| Zone, first | 1,429; 1,159 | 1,509; 1,244 | 3.25; 2.75 | 3 5 4 6 29 26 30 26 53 59 |
| Zone, second | 1,076; 1,201 | 1,187; 1,252 | 2.5; 2.5 | 3 3 6 13 11 8 17 19 29 41 |
| Switchover | 73; 85 | 139; 152 | 0.75; 0.5 | 3 9 17 29 35 26 32 36 32 34 |
| A page server stops for 100 ms of every 125 | 6; 2 | 10; 6 | 0; 0 | |
| The primary runs for 10 ms of every 500 | 491; 576 | 2,140; 2,173 | Over 5; 4.75 | |

In A's first zone event the p99 was 4 to 10 ms from 3.25 s on, against 4.2 before, which the script does not count as recovered.

**The zone.** The p99 falls in a straight line, so the recovery is the backlog: 256 connections commit 55,000 to 60,000/s while 30,000 arrive. The suspect had been
reads that wait for the silent page server, because a cold cache uses up the share of hedges. B exempts a server that has been silent for 20 ms from that
share, and prefers a busy server to it. The difference is within that between two events, so it was not kept.

**The 100 ms.** For 60 to 160 ms after a pause, fewer transactions commit than arrive. A profile of a switchover with 256 sessions, on a busy machine, showed why: the new
primary ran all their TLS handshakes on one thread, for 167 ms of CPU. The gateway's side took 370 ms on four threads. Preparing the statements, the earlier
guess, was spread over the SQL loops. The handshakes of gateways now have eight threads. That change by itself has not been timed.

The same profile has 8% in the constructor of the row cache, which zeroes a 64th of `cache_bytes` after the election. A standby could do that beforehand. And after
a silent primary, the gateway learns of the new term up to 50 ms late, and then waits 50 ms for a handoff that does not come.
