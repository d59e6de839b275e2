# Timing the nights of release 0.4.0

[Benchmarks](../docs/benchmarks.md#figures) has the nights with the final scheduler, and [bulk scheduling](bulk-scheduling.md) those with its variants.

## Problem

The 32-core virtual machines shared their hosts, and a host was often contended for minutes at a time. A night takes about five minutes, and 1% of it decides its p99.

| Stolen cores | What the bookings did, pipelined at 30,000/s |
| --- | --- |
| Under 0.05 | An idle p99 of 2.7-3.3 ms |
| 0.5 | 9.3 ms in one idle period |
| 8 to 10 | A backlog of seconds before any bulk work. In one night, with the first constants of the token buckets, a million transactions timed out |

## Options

| Option | Result |
| --- | --- |
| Finish every night | Two of the first three nights with token buckets said nothing about the scheduler |
| Stop a night when 3 cores are stolen for 20 s | Four attempts in a row were stopped, two of them before their first idle period |
| The same with 5 or 6 cores | Two more were stopped. Nights with 0.5 to 1.3 stolen cores finished or timed out, and were still poor |
| **Also spin on 20 cores for 5 s first, and use another machine if over 0.5 are stolen** | It rejected one machine of six. It does not predict later contention: the night with a ratio of 2.98 passed it |

So the published nights are from hosts that were selected for being quiet. One night with the final constants was stopped for contention: an interactive one, before its first idle period, with 11 stolen cores.

The timeouts of 340 and 420 s were too short for interactive nights, and cost both their figures. Allow 15 minutes.

## Other builds

Each is one night of 20 million rows. The hosts differ.

| Build | Stolen cores | Ratio | p99 idle / loaded, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- | --- |
| 405b6710: duty cycles, no revert holds | 0.04 | 1.63 | 2.7 / 4.4 | 247 / 69 | 16 | 99 |
| a3b7a83, release 0.3.0, with the corrected benchmark of 8491f1b2 | 0.02 | 1.54 | 2.8 / 4.3 | 360 / 92 | 20 | 71 |
| 486a7ae0, next on the same machine | 0.14 | 1.56 | 3.0 / 4.7 | 218 / 89 | 47 | 60 |

That pair is the only alternation, so it shows no gain or loss reliably. But no night with the final constants refreshed over 249,000 rows/s, and those of a3b7a83 have ranged from 246,000 to 360,000.
Its merged bytes were not counted.

The night with and without `load_revert_seconds` was attempted twice, and stopped both times. So the cost of the revert holds is unknown.

## What the final nights show

Scans reached 102 million rows/s under a mean limit of 6.6 cores, and 16 million under one of 3.0 to 4.4. The scan workers used 4.2 cores in the first case and 1.5 in the second,
so a scanned row cost 41 ns of their CPU against about 95. The likely cause is that slow queries outlive the segments whose columns they have cached; it was not traced.

With interactive clients, the wait for the compaction that follows the initial load took 105 s at 10 million rows, and three refreshes of 2 million rows took about 96 s. So bulk work
seems to stay near its minimum there. Its limits were not recorded.
