# Replacing a primary that runs but does not serve

## Problem

A primary that ran for 10 ms in every 610 ms renewed its lease, and one client's commit rate fell by over 95%. A primary that reached one
of three page servers kept its role too, because it resigned only if it reached none.

## The signal

| Signal | Verdict |
| --- | --- |
| The latency of a SQL probe | Overload raises it too. The successor would get the same load with a cold cache |
| Gaps between heartbeats, measured by log nodes | The log writer's loop is busy under load, and a slow link looks the same |
| **Missed ticks of an idle thread** | Chosen. A thread that sleeps runs promptly however busy the others are, so a gap of 60 ms means that the process was not running |

The primary resigns at 50% of 2 s in at least three gaps, for a standby below 10%. One long pause is no reason: it is over when it is noticed.
A CPU quota or swapping can make stalls follow the load, so the successor learns the number of such transfers, and waits 1, 2, 4 and up to 32 minutes before the next.

For partitions, both sides probe each page server, and the primary compares shards, not servers: losing one replica costs nothing. The standby must
reach a strict superset for 2 s, so the role cannot alternate while the network stays the same. A probe reconnects after each failure. Otherwise
TCP's back-off could let the standby see a returning server seconds earlier.

## Who decides

Standbys send their health to the primary, which decides when a report arrives. A poll by a stalled primary would mostly time out. A takeover that the
standby forces would need log nodes to break a live lease. A primary too slow to resign also misses its lease.

This replaces the earlier restarts of isolated primaries and standbys. An isolated standby can now win an election after a crash, and resigns about 3 s later.

## Result

With the primary stalled as above, one client made 125 commits/s, against 133 before the fault, in one run on a busy machine.

A standby that does not reach the primary [reports through the log nodes](bug-isolated-primary.md).
