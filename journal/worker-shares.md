# Loads and scans on worker hosts

**Problem.** At test scale the last worker host took two to three times as long as the median one to map its input. Such hosts had no budget, so the kernel
divided them by runnable thread. Scan threads pile up on the slowest host, which is also where the load can least afford them.

**Question for separate machines.** Which way of dividing a worker host's cores gives the shortest load beside analysts, and what does it cost them?
One machine cannot answer it, because its budget for transactions already divides the cores.

**Method.** Ten virtual machines of 4 cores ran 6d92323e with the prototypes: 3 page servers, and 6 worker hosts with 8 loaders and 2 scan workers each.
24 analysts scanned 60 million rows without a break, and there were no transactions. Every 18 or 24 s, 18 million rows were loaded into an empty table under another
variant, 3 million from each host. A real-time process took 35% of each core of one worker host, as other guests did at test scale. All loads gave the same count and sums, and no query failed.
The second of two series replaced query 5, which is bound by the page servers.

## Results

Each figure is one load. The page servers lost 3-36% of their CPU to other guests, and the builds took 4-15 s accordingly, whatever the variant. So the map phase decides.

| Loaders' threads | The median host has mapped, s | The last one, s | Whole load, s | Scans during the load, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- |
| Idle priority, as before | 3.9, 4.6, 4.5, 3.6 | 17.4, 11.3, 17.4, 18.0 | 27, 26, 22, 23 | 644, 431, 628, 622 | 5.0, 6.6, 5.2, 5.7 |
| That, with token buckets of 3.5 cores and weights of 9 and 3 | 5.2, 3.3 | 20.2, 17.0 | 30, 32 | 613, 498 | 4.3, 7.0 |
| Nice 19: 5 times a scan thread's weight | 3.0, 2.7 | 6.2, 8.8 | 12, 15 | 551, 505 | 4.4, 4.7 |
| Nice 15: 12 times | 3.0, 3.2, 3.6 | 8.4, 3.8, 6.2 | 16, 8, 20 | 419, 706, 455 | 6.4, 3.3, 6.0 |
| Nice 10: 37 times | 2.3, 2.7, 2.5, 2.4, 2.5 | 3.7, 9.7, 6.1, 4.8, 5.0 | 11, 22, 11, 9, 11 | 565, 419, 339, 337, 404 | 3.5, 6.6, 6.7, 8.7, 5.8 |
| Nice 0: loads first | 2.2, 2.2, 2.1, 2.3 | 3.8, 5.0, 4.5, 3.7 | 17, 16, 9, 10 | 312, 377, 345, 411 | 7.8, 6.8, 7.8, 6.8 |
| **Nice 15, and nice 0 on a host that is behind** | 2.7, 2.4, 2.7, 2.9, 2.6 | 3.9, 5.1, 4.6, 4.6, 3.9 | 9, 12, 17, 9, 9 | 473, 434, 438, 342, 404 | 4.6, 5.8, 5.6, 7.4, 6.7 |
| Nice 15, and idle hosts help | | 5.1, 6.4, 5.0, 5.4 | 11, 21, 10, 10 | 360, 333, 435, 395 | 6.7, 9.0, 5.7, 7.5 |
| Nice 0, and idle hosts help | | 4.4, 5.2 | 10, 16 | 438, 269 | 6.0, 9.9 |

The weight alone took the last host from about 16 s to 6, and urgent tasks from there to 4.4. Scans are slower during a load, which is much shorter. Over the fixed
interval of a load and the time after it they had 455-776 million rows/s with the chosen design, against 468-699 before.

- **Token buckets did nothing.** A bucket divides only a rate that the machine exceeds. The slow host had 2.6 cores to give, so no thread waited for tokens, and the kernel decided again.
  A rate that follows stolen CPU and the kernel's network work would need a controller, and would leave cores idle when it errs. The loaders' event loops, which serve the shuffle, would still wait behind every scan thread.
- **"Loads first" ends no sooner than the chosen design,** because the slowest host has all its cores in both. It nearly stops scans on every host for the whole map phase, which takes a minute at the real size.
- **Helpers did not pay on this network.** Loaders of idle hosts fetched the raw text of the slow host's last splits. While it sent 6 splits a second, it mapped 11 instead of 17: through these machines' tunnels,
  sending 480 bytes costs as much as parsing them. With all input on that host, helpers took the map phase from 5.8-7.6 s to 3.2-4.1, of which loads first alone would give most.
  They may pay with a network card that offloads the work, which was not available. `bench/experiments/map_helpers.patch` has them, with a simpler limit on their number than the measured one.

## At test scale

One night each, with 30,000 transactions/s and 40 analysts. The first and the last ran on the same machines. The last two have this design, among other changes.

| Commit | Map phase of each refresh: half, 90% and all hosts, s | Worker hosts in the first, until that 90% | Its last host |
| --- | --- | --- | --- |
| 405b6710 | 19, 43, 58; 24, 30, 41 | | |
| 6d92323e | 15, 35, 48; and 8, 9, 15 with scans at their floor | Loaders 21%, scans 28%, idle 34% | Loaders 25%, scans 37%, stolen 19% |
| 6baadbb6 | 11.3, 12.6, 15.0; 8.4, 9.0, 9.0 | Loaders 56%, scans 26%, idle 3% | Loaders 60%, scans 10%, stolen 26% |
| 857a0562 | 10.7, 11.5, 11.5; 9.8, 10.4, 10.4 | Loaders 62%, scans 25%, idle 3% | Loaders 62%, scans 19%, stolen 12% |

What remains of the tail is the last host's processor: it has put its load first, and nobody can take its input for less than the cost of mapping it.

**The refreshes of 857a0562 took 32 and 33 s, and miss the goal of 25.** Their map phases keep the hosts 96-97% busy, so only [cheaper rows](map-cpu.md) or the scans' quarter could shorten them, the latter by about 3 s. The builds took 18 and 21 s.

**The slowest query took 83 s, against 58 with 405b6710,** although scans rose from 0.91 to 1.08 billion rows/s. This design's part in that was not separated from the changes to scans. One lead: during the map phase nearly all 40
session loops of the scan workers were runnable, and together got under 4 cores, beside 240-270 runnable fragment threads of the same idle priority.

## The design

A thread without privileges cannot leave idle priority or lower its nice value. So a loader decides at its start, from the cluster's members, and has a second pool for urgent tasks.
The raised threads use `SCHED_BATCH`, which also tells them apart when a node that serves transactions joins the host; the series above used the normal policy.
The driver marks a task as urgent if its readers' waiting input, per loader, is 1.1 times the mean. A build task is never urgent: any loader can take it.

Nodes on worker hosts now report to the primary every 700 ms instead of 100, since those reports only feed metrics. At test scale that removes about 5,400 of the primary's packets a second, by calculation.
