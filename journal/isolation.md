# Isolating transactions from bulk work

## The problem

The first version had separate ports and threads at `SCHED_IDLE`, and nothing else. In a booking night of 5 million rows
at 7,500 transactions/s, p99 went from 10 ms idle to 149 ms loaded, and to 47 ms without any analyst.

All numbers here come from 8-core virtual machines on shared hosts, each running a whole cluster: 3 page servers, 40
loaders, 10 scan workers and 10 analysts. Unless stated, a run has 3 million rows, two refreshes and 3,000 to 5,000
transactions/s. The machines are noisy: the two idle periods of one run differed by up to 4 times in p99, and the
benchmark takes the lower. So single ratios mean little, and small effects could not be resolved.

**Roofline.** Transactions alone took 3.2 of the 8 cores at 5,000/s. The scheduler's search for a free CPU stops at 85%
utilization (below), which leaves bulk work at most 3.6 cores, and latency rose well before that.

## What makes the slowest 1% slow

A trace of the scheduler and the block layer during a refresh showed:

- The disk was not the cause. Foreground reads had p99 0.46 ms and log writes 0.40 ms beside 730 MB/s of scans, because
  `SCHED_IDLE` also selects the idle I/O class. Deleting a file cost a discard of at most 2 ms.
- A foreground thread waited 0.4 to 1 ms (p99) for a CPU at each of a transaction's many wake-ups. It waited behind
  *other foreground threads*, while other CPUs ran idle-priority work or nothing.
- The worst seconds were the loads' map phases, in which most threads are runnable. Publishes delayed 0 or 1 transactions.

To separate causes from the machines' drift, one condition at a time was switched on for a second, in random order,
during one night with priorities only. Loaded p99 in ms on four machines:

| Condition | p99 | Conclusion |
| --- | --- | --- |
| none | 43.9, 22.8, 12.2, 21.9 | |
| Kernel's utilization limit on the idle-CPU search off | 29.5, 11.2, 8.7, 16.4 | A main cause. Idle-priority work counts as utilization, so the search stops. A product cannot change this |
| Bulk threads on 3 of 8 cores | 21.0, 12.2, 8.1, 16.0 | Helps by leaving cores idle; is a hand-set rate, and does nothing for disks |
| Foreground threads at `SCHED_RR` | 38.4, 25.6, 15.5, 23.6 | Better p90, the same p99; needs privileges |
| Bulk I/O in the best-effort class | 50.3, 17.6, 15.9, 22.3 | No difference; the idle class stays |
| No transparent huge pages (one machine) | 16.1 against 18.2 | Within noise |

So bulk work must leave CPUs idle, not only yield them, and a gate on disk I/O alone would have missed the cause.

## The design

The unit of the budget is thread time, which covers CPU and disk with one number and needs no cost model. Processes that
share a machine cannot each have their own budget, so the primary adds up their demands by host and answers with a duty
cycle per class. Options that were only reasoned about:

- Pausing all nodes in phase: p99 would stay the loaded p99 until the duty cycle is near 1%.
- Admission per job: a compaction is one job of many seconds, and 160 loaders would each start their first job at once.
- A fixed latency goal: it would need tuning for each machine and workload.

## Each step's gain

Ranges over the runs; "load" is thousand rows/s and "scan" million rows/s. The transaction path and the scans became
faster meanwhile, so throughput compares only with the "off" row of the same group.

| Variant | Runs | p99 ratio | Commit ratio | Load | Scan |
| --- | --- | --- | --- | --- | --- |
| Off | 5 | 11–42 | 4.4–18 | 104–135 | 22–29 |
| Priorities only | 4 | 2.1–4.3 | 1.7–3.1 | 83–128 | 11–20 |
| Budget by p99, baseline measured at the minimum budget | 5 | 1.1–2.5 | 1.1–2.7 | 40–77 | 1.8–7.0 |
| | | | | | |
| Off | 5 | 26–62 | 8.9–20 | 78–109 | 34–51 |
| Baseline measured in a suspension every 20 s, by p99 | 5 | 1.5–2.7 | 1.3–2.8 | 37–105 | 1.4–22 |
| The same by p95 | 5 | 1.2–2.9 | 1.1–2.5 | 39–72 | 1.2–9.0 |
| | | | | | |
| Off | 6 | 18–37 | 8.0–16 | 79–114 | 35–43 |
| Lock waits not accounted, scans weigh as much as loads | 5 | 1.1–3.8 | 1.1–3.3 | 37–70 | 4.9–18 |
| The same with `latency_target_percent` 150 | 5 | 1.5–2.9 | 1.7–2.7 | 41–62 | 7.7–19 |
| Suspension every 5 s, target 125 | 10 | 1.2–3.1 | 1.2–2.1 | 37–72 | 4.5–9.4 |
| A second, looser target for p99, and faster decreases (final) | 9 | 1.3–2.8 | 1.3–2.7 | 28–57 | 3.9–9.7 |

The final medians are 1.8 and 2.0 (commit), with 54% of the unisolated load rate and 16% of the scan rate. The worst 10 s
were 1.6 to 4.4 times idle, and the seconds around publishes 0.9 to 5.4 times. The last step made no resolvable
difference here; it stays for the capped disk below. Other conditions, one step before the final one unless stated:

| Condition | p99 ratio | Commit ratio |
| --- | --- | --- |
| A page server killed during a refresh, and its shards copied (two runs) | 1.5, 1.9 | 1.6, 1.5 |
| Interactive clients | 1.7 | 1.7 |
| Twice the loaders and analysts | 2.7 | 2.5 |
| The whole machine's disk, log included, capped at 200 MiB/s | 8.3 (57 ms) | 4.6 |
| The same, final step | 7.5 (36 ms) | 3.6 |

## What failed

- **Learning the unloaded latency at the minimum budget.** Interference was still there, and the target rose from 5.6 to
  13 ms within a second. Bulk work is now suspended for the measurement.
- **Counting the ticks before the first report as unloaded.** The start of the analysts raised the target from 3.0 to
  16.6 ms for a whole night. A tick now counts only after five more unloaded ones, and p95 replaced p99.
- **An idle gate kept a duty cycle of zero.** Its next job paused before it had run long enough to cause a report, and
  loads hung. An idle gate now resets its duty cycles.
- **Accounting lock waits as running time.** A scan that waited for a paused scan's stripe lock owed up to 31 times that
  wait. Scans ran at 1.2–9.0 million rows/s then.
- **A target that was 20 s old.** Idle p99 kept falling through a night (5.1 ms before, 1.6 ms after, in one run), so
  the controller held 1.2 times the first value and the benchmark reported 3.75.
- Wrong guesses: disk queueing behind scans, stale index entries (a refresh does not change the indexed columns), and
  automatic process grouping, which `cluster up` already avoided.

## What is missed

On these machines a ratio of 1.25 and 60% of the unisolated throughput exclude each other: priorities alone already
keep only about half of the scan rate, at a ratio of 2 to 4. The default favours latency, because that is the promise.
On the capped disk the ratio of 2 is missed by far. It was not traced; the likely cause is that flushes, new log files
and the publish's probes, which are outside the budget, share the cap with the log.

One latency signal sets one budget for all machines, so one slow page server slows bulk work everywhere. Network sends
have no budget of their own, and roles on separate machines were tested only in the unit tests and the simulator.

`disk-isolation.md` continues this on 32 cores, where the disk was the cause after all, and replaces the idle I/O class.
