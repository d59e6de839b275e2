# The latency target, and what limits the night on one machine

**Problem.** The night must keep a p99 ratio of 2, with a refresh of 0.55 million rows/s and scans of 60 million. With a target of 1.25 times the unloaded latency,
bulk work got far less, although the promise leaves more room.

## Options

Each row is **one night** of 20 million rows and 30,000 pipelined transactions/s on a quiet 32-core virtual machine, with idle periods of 10 s and without the final check of
every row. The variants come from `bench/experiments/run_queue_limits.patch`. Nights on one host already differ by a fifth, so only large differences count.

| Commit; refreshes | Target | Variant | Stolen cores | Ratio | Loaded p99, ms | Refresh, thousand rows/s | Scans, million rows/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d0e7f242; three | 125 | | 0.04 | 1.78 | 5.9 | 158 | 37 |
| | 150 | | 0.01 | 1.85 | 5.0 | 288 | 91 |
| | 150 | Loads weigh 27 | 0.02 | 1.68 | 5.1 | 235 | 76 |
| | 175 | Loads weigh 27 | 0.02 | 1.86 | 5.1 | 319 | 99 |
| About af9f4353; two; loads weigh 27 | 150 | The CPU limit falls while over 1.5 threads for each allowed core are not paused | 0.03 | 1.59 | 4.5 | 366 | 20 |
| | 150 | A thread also pays a tenth of its time off a core | 0.01 | 1.66 | 5.0 | 323 | 87 |
| | 150 | That, with 18 cores allowed instead of 11, and files released at 200 MB/s or more by their backlog | 0.04 | **2.02** | 5.5 | 459 | 107 |
| | 135 | The charge, and that release | 1.25 | Stopped at 200 s | 7-62 for each 5 s | | |

**The choice is 140.** The night at 125 was also the first on its machine, and had more stalls, so its ratio is probably too high. The target of 150 left only 0.15 to the promise.

- **A greater weight of loads gained nothing.** Their threads hardly ever waited for tokens: in the map phase, 16 to 33 of them were not paused, and got 2 to 2.6 cores.
  Bulk threads have 11 cores, which they share with transactions and with 70 scan threads. So the kernel divides them. That is why loads use a third of their share.
- **Following the run queue failed.** About 40 scan threads were not paused even at a limit of 1.7 cores, so they cannot all wait for a core. The limit sank, and the scans with it.
- **The charge** halved the threads that were not paused, but the map phase took 6 s as before. Its night's faster build came with the pipelined uploads. It was not kept.
- **More cores** shortened the map phase to 4 s, and broke the promise.
- **Shard moves** took 0 to 78 MB/s of each phase's disk budget in nights without a failure. Their cause was not traced.
- **The event loops** of scan workers and loaders are still not charged. The processes used about 0.5 cores more than the classes reported.

## Stalls of the log

The disk's counters were sampled every 100 ms, beside a process that writes one block every 10 ms. The suspect was the discards after the initial load. **It was wrong:** in the
slow seconds of first idle periods, 0 to 21 MB were discarded, and at most 2 MB were dirty.

In both series only the first night on the new machine had such a period, with a p99 of 8 and 11 ms. In one, the separate process's writes also took 7 to 20 ms, so the
disk itself was slow. In the other they took 3 and 9 ms, and most of the wait was in the client's queue. That points to the host, but does not prove it.

Discards do accompany many of the worst seconds of the merge phase: 220 to 400 MB, with a p99 of 7 to 33 ms. The night with a slower release still had such seconds.

## Interactive clients

Transactions alone take 16 cores in the nodes, besides the client's. So bulk work has 8 cores, and gets about 2.4. At 10 million rows:

| Commit | Target | Variant, all with a weight of 27 for loads | Result |
| --- | --- | --- | --- |
| d0e7f242 | 125 | | Stopped at 150 s, in its merges. The p99 of each 5 s was 8 to 25 ms. Scans took five times the loads' CPU time |
| About af9f4353 | 150 | Following the run queue | Stopped at 170 s, in a slow query. 6 to 12 ms after the refreshes |
| | 150 | The charge | **Ratio 3.87** (25 over 6.5 ms), of commits 1.47; 95,000 refreshed and 15 million scanned rows/s |

In the last, the slowest 1% waited 46 ms in the client's queue and 9 ms in the primary, while the sessions were 45 to 54% idle. So the client probably lacked CPU time or was
saturated, which the primary cannot see. Nothing reserves cores for a client on the same machine. [Later nights](interactive-night.md) did not confirm that guess.

### Two nights on contended hosts

**Question.** Does an interactive night of 4ed7c01e finish, and what do its slowest transactions wait for? Two fresh virtual machines with 32 cores were tried, and **neither was quiet enough to answer the second part.**
The first lost 6 to 9 cores, could hardly keep 30,000/s without any bulk work, and was stopped. The second lost 1 to 8 in each second. Its night reached the final check without a failed transaction, and was stopped there.

Its ratio was 164 (1,238 over 7.5 ms), and that of commits 2.5. It refreshed 65,000 rows/s and scanned 16 million. The first backlog of 300 ms began in the idle period, at 7.8 stolen cores.
The longest lasted over 20 s, with the CPU limit at its floor throughout, and with waits for the log of up to 181 ms. So the backlog was detected, and bulk work did not cause most of it.
But **scans used 1.1 to 2.2 cores under a limit of 0.5** in four of the backlogs' seconds, two of them just after the analysts' start. [A later trace](interactive-night.md#scans-above-the-minimum-limit) explains that excess.

## Result

6d92323e and 2cf5c4a7 ran on one host in this order, with default settings, two refreshes and idle periods of 10 s. Each used its own benchmark, so the older one's loaded period may end
before some merges. Every row was checked, except in the prototype's night; no answer was wrong and no transaction failed. 2cf5c4a7 also has the changes of loads, scans and the
primary since 6d92323e, so the difference is not the governor's alone.

| Commit | Stolen cores | Ratio; of commits | p99 idle / loaded, ms | Refresh / with merges, thousand rows/s | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- | --- |
| 6d92323e | 0.02 | 1.71; 1.45 | 2.7 / 4.6 | 162 / 77 | 71 | 30 |
| **2cf5c4a7** | 0.02 | 1.60; 1.64 | 2.9 / 4.6 | 292 / 88 | 96 | 24 |
| 6d92323e | 0.25 | 1.13; 0.98 | 5.0 / 5.7 | 195 / 62 | 61 | 52 |
| **2cf5c4a7** | 0.02 | 1.55; 1.41 | 3.1 / 4.7 | 217 / 99 | 90 | 24 |
| 6d92323e | 0.01 | 1.38; 1.39 | 3.1 / 4.3 | 323 / 79 | 74 | 40 |
| **2cf5c4a7** | 0.03 | 1.54; 1.39 | 3.2 / 4.9 | 343 / 126 | 92 | 32 |
| Prototype: only loads pay 0.3 of their time off a core and weigh 27; 15 cores allowed; no rule for runnable threads | 0.02 | 1.58; 1.53 | 2.9 / 4.6 | 324 / 100 | 83 | 37 |
| **2cf5c4a7** | 0.01 | 1.78; 1.77 | 2.8 / 5.0 | 295 / 121 | 96 | 31 |
| Required | | 2 | | 550 | 60 | |

The ratio held in four of four nights; there was no time for the fifth. The scans are above all three of the older commit. **The refresh misses by half, and its median lies within the older
commit's range.** An interactive night of 2cf5c4a7 reached its timeout of 180 s in its last check, with a p99 of 8 to 17 ms for each 5 s of the output that was kept, and 7.2 ms when idle.

**What stands in the way of the refresh.** 550,000 rows/s allow 7.3 s for each refresh.

- The map phase took 4.8 to 8.8 s. Its 14 to 31 threads that were not paused got 1.6 to 2.1 cores, beside 3.1 to 5.2 for scans, on 11 to 14 allowed cores. It needs about 4.5 for 2.7 s.
- The build took 3.3 to 9.9 s, at 158 to 296 MB/s of the disk's budget, and 11 to 18 of its threads were in a disk request or waited for one. It needs about 450 MB/s.
- The one night with 18 allowed cores reached 459,000 rows/s, at a ratio of 2.02. The next thing to try is to withhold the scans' tokens while a load's threads wait for a core,
  measured by the kernel's run-queue time instead of by time off a core.

## What the bug fixes since 1cbd6cfc cost

About 100 commits changed how sessions are charged, how page servers read versions, and when a fragment gets a backup. The two commits alternated on one 32-core host, 1cbd6cfc first, with the settings of the nights above.
Every row was checked, and nothing failed. **No figure shows a regression:** each median of 43b5bc65 lies within the range of 1cbd6cfc, or is better.

| | 1cbd6cfc | 43b5bc65 |
| --- | --- | --- |
| Stolen cores | 0.17, 0.53, 0.08 | 0.15, 0.06, 0.34 |
| Ratio | 1.68, **2.28**, 1.69 | 1.56, 1.64, 1.89 |
| Idle p99, ms | 2.98, 3.19, 2.95 | 3.34, 2.88, 3.08 |
| Refresh, thousand rows/s | 280, 261, 348 | 345, 300, 233 |
| The same with merges | 90, 93, 106 | 147, 108, 94 |
| Scans, million rows/s | 74, 74, 95 | 83, 87, 82 |
| Slowest query, s | 29, 40, 32 | 29, 39, 36 |
| The primary's CPU time for an idle booking, µs | 154, 161, 155 | 157, 154, 161 |
| The same with log nodes and page servers | 305, 316, 301 | 306, 299, 312 |

The ratio follows the stolen cores more than the commit. Bulk rates differ by a third between nights, so a smaller loss would not show.
The refresh is still limited as described above: in the map phases, loads used 1.6 to 2.2 cores beside 3.5 to 4.2 for scans, on 11 to 14 allowed cores.
