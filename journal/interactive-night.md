# The night with interactive clients

**Problem.** With 30,000 interactive transactions/s on one machine, no night of the product had finished, and [a prototype](latency-target.md#interactive-clients) had a ratio of 3.87.

**Question for separate machines.** Does the promised ratio of 2 hold when the client, the primary and bulk work have machines of their own? A second question was whether the test scale's final check passes on this code;
[the time table](night-time-table.md#the-same-night-with-d0d147cb) answers it.

**Result.** The promise held in five of the ten nights that have a ratio. Four of the five misses coincide with CPU time that a host withheld, and the other is a ratio of 2.01. The governor was not changed.
Separate machines showed a worse problem: **with default settings, the refresh was never published.** [Benchmarks](../docs/benchmarks.md#interactive-clients) has each night's figures.

## One machine

Six nights on two 32-core hosts, of which all finished with every row right. The client's threads were sampled four times a second with the kernel's `schedstat`.

| Night | Stolen cores in a loaded second | Seconds | Their median p99, ms | Those above twice the idle p99 |
| --- | --- | --- | --- | --- |
| 15,000/s, ratio 2.79 | Under 0.3 | 30 | 5.5 | 1 |
| | 0.3 to 1 | 25 | 7.5 | 8 |
| | More | 24 | 10.7 | 23 |
| 30,000/s, ratio 2.01 | Under 0.3 | 126 | 9.9 | 11 |
| | 0.3 to 1 | 8 | 15 | 6 |
| | More | 1 | 19 | 1 |
| 30,000/s with 12 SQL loops, ratio 1.63 | Under 0.3 | 159 | 10.1 | 5 |

- **The primary has little headroom at 30,000/s.** Its loops are [about 80% busy](transaction-cpu.md#the-limit-of-interactive-clients) without bulk work, and 256 connections carry that rate only below a mean latency of 8.5 ms.
  The typical second is within the promise. The period's p99 comes from short backlogs: in the night of 2.01 the slowest 1% waited 6.7 ms for a connection, and with 12 loops 3.0 ms.
  That is one night each, and the second had the quieter host, so the default of a local cluster stays at 8 loops.
- **The night of 27 was a backlog that the governor saw.** In its three worst seconds, just after the analysts' start, the host withheld 2.6 to 2.8 cores, the sessions were 8% idle, and the CPU and disk limits were at their minimum.
  Its first idle period had 0.4 stolen cores and no backlog. So it does not show whether stopping bulk work entirely would have helped.
- **The ratio compares different hosts** if the contention changes. The night of 2.79 had a p99 of 12.9 ms in its first idle period, with 1.4 stolen cores, and of 11.0 ms while loaded. The second idle period counts, with 3.9 ms.
- **The guess that the client is saturated was wrong.** Its busiest thread ran for at most 67% of any quarter second, and no more in the worst seconds. Its 11 threads did wait longer for a core:
  1.3 of them on average in the loaded period of the night of 2.01, and 0.8 when idle.
- In the night of 2.01 the standby was the primary from the first idle period on. The cause was not traced, and its logs were not kept.

## Scans above the minimum limit

An earlier trace showed scans at 1.1 to 2.2 cores under a limit of 0.5. To study that, the limit was fixed at 0.5 cores for one night of 2 million rows with 40 analysts and 40 scan workers, on a busy machine.
Each thread's CPU time was read every 1 to 2 s; kinds of threads below 0.03 cores are left out.

| Cores | First sample after the analysts' start | Second | Mean of 13 later ones |
| --- | --- | --- | --- |
| Paced thread pools | 0.74 | 1.01 | 0.38 |
| Event loops of bulk work, which no bucket charges | 1.21 | 0.83 | 0.27 |
| The sum of the metrics `bulk_CLASS_used_millicores`, which cover only paced work | 1.71 | 2.40 | 0.67 |

So the buckets hold their limit except at a start, and bulk work really takes about 2 cores for its first seconds and 0.65 later. The explanations are from the code:

- **A thread pays after it has run for 2 ms.** The analysts had about 670 threads, which get 1.3 core-seconds before the first of them waits. Paying first would make each short job wait for its whole queue, which takes 3 s at this limit. It was not built.
- **The event loops** accept the sessions and move the batches. [Charging them](load-share-on-one-machine.md#charging-the-event-loops) only acted as a lower limit.
- **The metric overstates bursts.** A node reports at once when its demand rises, with the mean of that short interval, and the primary adds up each node's latest report. The earlier trace used that metric.

All of these threads have idle priority and are confined to the cores of bulk work. In the night of 2.01, only one of the five worst seconds followed the start, so removing the burst would not remove the miss.

## Separate machines

13 virtual machines with 64 cores: a client and a primary of 8, a standby and 3 log nodes of 2, 4 page servers of 4, and 3 worker hosts of 8. The table had 60 million rows, and the client 512 connections.
**The hosts were contended:** a probe showed 0 to 49% of stolen CPU time on 20 machines, of which the best were kept. Traffic passes through tunnels, and an idle transaction's median was 23 to 53 ms.
On the first 13 machines, 10,000 transactions/s built a backlog without any bulk work, behind row locks that were held across round trips. So these nights say little about 30,000/s on a fast network.

**The publish.** It holds new transactions back for 8 ms, and the earlier ones must end in that time. At 5,000/s, 40 to 122 of them held a lock on the refresh's rows, and each of eight attempts of 10 s failed.
This is the [known limit](bug-publish-starvation.md), but it had been thought to need unusually long transactions. The manual's remedy of `publish_long_hold_ms` [did not work either](bug-long-hold-does-not-drain-a-pool.md), and is fixed.
With that fix and a value of 100, all eight publishes took 0.5 to 2.7 s, and the second around each had a p99 of 38 to 250 ms.

A longer hold by default would break the documented bound of 10 ms, so it was not made. The next step is to scale that bound with the transactions' unloaded duration, which the governor already measures.

**The latency,** with that setting:

| Night | Loaded seconds | Number | Median p99, ms | Stolen cores: the client; the worst node that serves transactions | Median network limit, MB/s |
| --- | --- | --- | --- | --- | --- |
| 2,000/s, ratio 1.46 | Within twice the idle p99 | 69 | 46 | 0.15; 1.2 | 613 |
| | Above it | 2 | 109 | 0.07; 1.5 | 560 |
| 2,000/s, ratio 4.88 | Within | 40 | 48 | 0.29; 1.3 | 753 |
| | Above | 22 | 242 | **3.1**; 1.2 | 693 |
| 2,000/s, ratio 1.81 | Within | 77 | 42 | 0.35; 1.4 | 427 |
| | Above | 7 | 127 | 0.42; **2.5** | 21 |
| 5,000/s, ratio 15.4 | Within | 67 | 63 | 0.61; 0.9 | 461 |
| | Above | 23 | 621 | **2.1**; 1.5 | 39 |

- In both misses the client's machine lost 2 to 3 of its 8 cores. It runs no node, so bulk work was hardly the cause, and the slow seconds went on into the idle period of the night of 4.88.
- The governor does not count the waits for a client. In that night the slowest 1% waited 71 ms for theirs, and the limits hardly fell. If bulk work ever causes such waits, nothing slows it.
- At 5,000/s the client's queue reached 1.1 s while the sessions seemed 14 to 35% idle, so the [backlog rule](bug-backlog-not-detected.md) did not fire in most of those seconds. It takes 1.5 times a session's shortest round trip for the usual one.
  The latency target lowered the network limit to its minimum anyway, within 3 s.

## Tests

Two expected failures in `bulk_governor_test.cc` show, on the governor's model, a ratio of 3.9 each: `ExpectedFailureYieldsToTransactionsThatLeaveLessThanTheMinimumLimit` and `ExpectedFailureYieldsToAClientThatBulkWorkDelays`.
The model has no queue, so it cannot show the short backlogs of a primary near its capacity.
