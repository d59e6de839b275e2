# Where the night's time goes

**Question for separate machines.** On one machine the disk limits a night. Which machines limit it when each role has its own, and did the changes since 405b6710 shorten it?

**Method.** `bench/multi_host` on 28 virtual machines with 152 cores: 12 page servers of 4 cores, 10 worker hosts of 8 with 160 loaders and 40 scan workers, a primary and a client of 8, and 3 log nodes and a standby of 2.
The table has 600 million rows. Two refreshes of 120 million run beside 30,000 pipelined bookings/s on 2,048 connections and 40 analysts. Apart from threads and memory, all settings are each commit's defaults.
Traffic passes through tunnels that use the machines' cores. The primary and the client got the 8-core machines that were fastest in a probe of 4 s; the others were taken as they came.
Hosts and metrics were sampled each second, which is the precision of a host's finish.

## The table

The two nights ran one after the other on the same machines. **It is one pair,** not the three that a comparison should have; a night costs 25-35 core-hours. 405b6710 was built with today's `src/bench`, so that both have the same client and loaded period.

| | 405b6710 | 857a0562 |
| --- | --- | --- |
| **The refreshes, s** | 112, 84 | **32, 33** |
| **Their limit, s:** the loaders' CPU time on half of the worker cores | 25, 23, from 1,011 and 935 core-seconds | **23, 20**, from 922 and 805 |
| The network's limit alone | | 6 s: 30.5 GB of uploads at the measured 5.3 GB/s |
| Map: half, 90% and all worker hosts finished, s | 19, 43, 58; 24, 30, 41 | 10.7, 11.5, 11.5; 9.8, 10.4, 10.4 |
| Worker hosts until that 90% | Loaders 18-24%, scans 42-48%, tunnel and kernel 11-14%, stolen 4-6%, idle 17%; disk busy 2-4% | Loaders 60-62%, scans 24-25%, tunnel and kernel 7-9%, stolen 3%, idle 3-4%; disk busy 1-4% |
| Why the last was last | Equal rows. It lost 14-21% to other guests, and its scans took two to three times as much as its loaders | The same host, with 12-13% stolen. It ended 3-4 s after the fastest |
| Build: half, 90% and all page servers had their bytes, s | 49, 52, 52; 33, 33, 36 | 16, 18, 18; 21, 21, 21 |
| Worker hosts until that 90% | Loaders 9-12%, scans 23-27%, tunnel and kernel 12-15%, stolen 5-8%, idle 42-49% | Loaders 20-26%, scans 22-23%, tunnel and kernel 16-17%, stolen 6-8%, idle 30-33% |
| Page hosts then | SideDB 25-29%, tunnel and kernel 16-20%, stolen 5-8%, idle 46-51%; disk busy 18-20%; 0.6-1.0 GB/s written | SideDB 25-29%, tunnel and kernel 25-28%, stolen 6-8%, idle 38-41%; disk busy 29-32%; 1.6-1.8 GB/s written |
| Why the last was last | All took bytes at one pace | In the second build, one worker host lost 43% to other guests. The others had finished 4-6 s earlier, but for one |
| Plan, seal and publish, s | 3.1, 6.7 | 2.1, 2.3 |
| Merges once the old queries had ended | 121 s for 35 GB | 67 s for 34 GB; page hosts 40% idle |
| Merged in the loaded period; after it, GB | 42.6; 3.4 | 34.4; 2.2 |
| Scans, billion rows/s: the loaded period; its first 65 s | 0.91; 0.94 | 1.08; **0.62** |
| Queries: median; slowest, s | 23; 58 | 17; **83** |
| Transactions, p50 / p99, ms: idle before; loaded; idle after | 13.5 / 36.4; 15.4 / 46.7; 12.7 / 35.6 | 11.8 / 31.4; 14.3 / 42.9; 12.2 / 38.0 |
| **Ratio;** the same until the last publish; the worst 10 s, ms | **1.31;** 1.33; 91 | **1.37;** 1.42; 58 |
| Commit p99, ms: idle; loaded; ratio | 16.9; 22.0; 1.30 | 12.5; 22.0; **1.76** |
| The slowest 1% waited for, ms | Page reads 18, the log 11, the client's queue 0.8 | Page reads 18, the log 10, execution 1.0 |
| Stolen while loaded: the primary; log nodes; the worst page and worker host | 4%; 4-23%; 17% and 22% | 2%; 5-22%; 20% and 28% |
| The build of 100 million rows with nothing beside it, after the first, s | 6.8-8.3 | **9.8-12.3** |
| Failed transactions, queries and loads | None | None |
| Answers | All checked; none wrong | No transaction or query was wrong. The final check ran to its end, but **its verdict was not saved**: the output was copied a moment too early |

## The targets

| | Required | Goal | 857a0562 | What stands in the way |
| --- | --- | --- | --- | --- |
| Ratio | 1.5 | 1.25 | 1.37 | The default latency target is 1.4 times the idle value, and bulk work takes what that allows. The idle p99 itself varied from 31 to 38 ms |
| The refresh, s | 40 | 25 | 32, 33 | Map and build cannot overlap. The map keeps the workers 97% busy for 11 s. Uploads reach 1.6-1.8 of the network's 5.3 GB/s: the tunnel takes as much of a page host as SideDB, and the smallest disk limit was 380-540 MB/s |
| The map's tail, s | 4 | 2 | Under 1 | |
| Scans, billion rows/s | 0.86 | 1.4 | 1.08 | During a refresh they get a quarter of the worker hosts. After it, the page servers are the limit: 29 of their 48 scan threads were runnable and the worker hosts 43% idle |
| **Slowest query, s** | 50 | 25 | **83, a miss** | Loads now come first, and the two refreshes took the first 65 s, in which a third fewer queries completed. The slowest was [the first pass of query 5](scan-cpu-at-size.md#the-slowest-query-of-the-last-night), which reads 52 GB of whole rows from disk while each page server read 115 MB/s for scans |

The slower build of a load that runs alone is **not traced**. Its loaders took no more CPU time.

## The same night with d0d147cb

**Question.** Does the final check pass at this size after the bug fixes, and where does the time go now? This is **one night on other machines**, so it is no paired comparison with the table above. It cost 27 core-hours.
The primary, the client and the log nodes got the machines that had lost the least CPU time in a probe.

| | d0d147cb |
| --- | --- |
| Answers | **All checked, every row included; none wrong.** No transaction, query or load failed |
| **The refreshes, s** | **27, 39** |
| Their limit, s: the loaders' CPU time on half of the worker cores | 19, 16, from 754 and 647 core-seconds |
| Map: half, 90% and all worker hosts finished, s | 8.2, 8.6, 8.6; 7.2, 7.6, 7.6 |
| Worker hosts until that 90% | Loaders 66-67%, scans 21-23%, tunnel and kernel 7%, stolen 2-3%, idle 2-3%; disk busy 3-5% |
| Build: half, 90% and all page servers had their bytes, s | 10, 16, 17; 9, 11, **29** |
| Worker hosts until that 90% | Loaders 23-29%, scans 20-24%, tunnel and kernel 14-17%, stolen 4-7%, idle 29-33% |
| Page hosts then | SideDB 28-30%, tunnel and kernel 24-29%, stolen 7-10%, idle 36%; disk busy 36-37%; 2.0-2.9 GB/s written |
| Why the last was last | Slower machines, with equal bytes. Two lost 37% and 40% of their CPU time in the first build. One lost 44% in the second, and wrote 101 MB/s, against 250-350 |
| Plan, seal and publish, s | 1.8, 2.5 |
| Merges once the old queries had ended | 95 s for 35 GB; page hosts 40% idle |
| Scans, billion rows/s; the median and the slowest query, s | 1.71; 9 and **66** |
| Transactions, p50 / p99, ms: idle before; loaded; idle after | 12.6 / 121; 12.3 / 47; 17.2 / 257 |
| The median second's p99, ms: idle; loaded | 32; 28 |
| Commit p99, ms: idle before; loaded; idle after | 29; 18; 50 |
| The slowest 1% waited for, ms | Page reads 15, the log 8, the client's queue 7 |
| Stolen while loaded: the primary; the client; log nodes; the worst page and worker host | 4%; 11%; 3-22%; 33% and 10% |
| The build of 100 million rows with nothing beside it, after the first, s | 6.4-8.3 |

- **The ratio of 0.39 means nothing.** Each idle period had a backlog in the client, in seconds in which a machine that serves transactions lost 2 to 3.5 cores.
- **The second refresh misses twice its limit, by the build's tail of 18 s.** Every replica must be durable before the publish, and no upload moves away from a slow server. Without that tail it would have taken 21 s.
- **The slowest query still misses 50 s.** It lasted as long as the two refreshes together, in which scans had under a quarter of the worker hosts. Which query it was is not recorded.
- The slower build of a load that runs alone did not recur.

## Earlier nights of this layout

Each ran on other machines, and was stopped before its merges had ended. Their idle p99 was 90-1,000 ms, with 16-24% of the primary's CPU time stolen. They have no ratio and no final check.

| Commit | Refreshes, s | Map: half, 90%, all; then the build, s | What it showed |
| --- | --- | --- | --- |
| 6d92323e | 136, 57 | 15, 35, 48; 85. Then 8, 9, 15; 38 | All page servers were at the floor of 8 MB/s for 40 s of the builds, while CPU time was stolen from the primary's host. [One slow worker host](bug-slow-loader-loses-map-output.md) stopped a build for 20 s. Scans took more of the last hosts than loaders did |
| 6baadbb6 | 83, 104 | 11, 13, 15; 65. Then 8, 9, 9; 90 | [Worker shares](worker-shares.md) had removed the map's tail. One page server lost 64% of its CPU time and took 42 MB/s, alone for the last 33 and 65 s; see [the build](build-pipeline.md). For 120 s, scans abandoned 70-140 fragments a second and completed a query every 10 s; see [scan balancing](scan-balancing.md) |

**The machines of the table had no such page server.** So the pair does not show how much of that tail the later changes remove. Even without scans, that server needed 24 s for a refresh's bytes.

An earlier night of 405b6710 on yet other machines had refreshes of 90 and 81 s, map tails of 29 and 7 s, a ratio of 1.46, 0.86 billion scanned rows/s and a slowest query of 76 s.
With 6 billion rows on 156 machines, that commit took 324 s for a refresh whose limit was 121 s: the map's hosts finished at 88, 127 and 190 s, and the build took 134 s. It ran beside only 12,000 bookings/s, and no row was compared.

## With faults

One night of 857a0562 with 120 million rows, 8,000 bookings/s, 8 page servers of 2 cores and 16 loaders. During its refresh, two loaders, a log node and a page server were killed; the log node was started again 20 s later.
Nothing failed, and the final check passed. The ratio was 1.24, and redundancy returned after 34 s. The refresh took 45 s, against 15 s in a night without faults on the same machines: **its seal waited 24 s** for the copies that replace the lost server's.

## The benchmark's own costs

- Its client polled every busy socket for each arrival. With epoll, its machine's share for the benchmark fell from 40% to 22%, on different machines.
- Loading the table takes 140 s, the expected answers 40 s and the final check 95-130 s. The check costs about 8 µs of worker CPU time a row.
- **Wrong guess.** That a faster generator would shorten a night. It takes 1.4 µs a row, and writing the files takes twice as long again.

## The real size

**Question.** Does the night pass with 6 billion rows, 30,000 bookings/s and faults, and how long does its refresh of 1.2 billion rows take?

**One night of 5fe1c1ca** on 166 virtual machines with 450 cores, for 205 core-hours: 110 page servers of 2 cores, 50 worker hosts of 4 with 200 loaders and 50 scan workers, a primary, a standby and a client of 8, and 3 log nodes of 2.
It had 40 analysts, 2,048 connections and default settings, apart from threads and memory. The 8-core machines and the log nodes were the fastest of 5 and of 15 in a probe; the others were taken as they came. Metrics were sampled every 2 s.

During the refresh, 10 loaders were killed after 26 s, a log node after 41 s, 10 more loaders after 76 s, and a page server after 85 s. Each loader was on another host. Only the log node was started again, 30 s later.

The night of 405b6710 had other machines, only 160 worker cores, 12,000 bookings/s and no fault during its refresh. So the columns are not a paired comparison.

| | 5fe1c1ca | 405b6710 |
| --- | --- | --- |
| Answers | **All checked, every row included; none wrong.** No transaction, query or load failed | No row was compared |
| Bookings/s while loaded | **29,997** | 12,000 offered |
| **The refresh, s** (required 240, goal 150) | **137** | 324 |
| Its limit, s: the loaders' CPU time on half of the worker cores | 73, from 7,314 core-seconds | 121 |
| The network's limit alone | 10 s: 307 GB of uploads at the measured 29 GB/s | 27 s, with the shuffle |
| Map: half, 90% and all worker hosts finished, s | 34, 56, 57 | 88, 127, 190 |
| Worker hosts until that 90% | Loaders 40%, scans 30%, tunnel and kernel 14%, stolen 5%, idle 11%; disk busy 8% | Loaders 28%, scans 27%, idle 25% |
| Why the last were last | A fault. They are the 10 hosts that lost a loader, and mapped its input again with the other three. The other 40 had finished after 41 s | Stolen CPU time, and scans |
| Build: half, 90% and all worker hosts, s | 69, 72, 73 | 116, 134, 134 |
| Worker hosts then | Loaders 20%, scans 34%, tunnel and kernel 26%, stolen 8%, idle 13%; disk busy 8% | Loaders 18%, scans 38%, idle 14% |
| Page hosts then | SideDB 20%, tunnel and kernel 21%, stolen 8%, idle 50%; disk busy 12% | Idle 57% |
| What the build waited for | A fault. It nearly **stood still for 30 s** until the output of the second 10 loaders had been mapped again | Tasks without work |
| Plan, seal and publish, s | 2.8, 1.9, 2.5 | Seal and publish 3.5 |
| Merges once the old queries had ended | 51 s for 51 GB; 0.8 GB followed the loaded period | |
| Scans, billion rows/s: the loaded period; during the refresh | 3.0; 2.2 | 1.4; 0.7 |
| Queries: median; slowest, s | 57; **215** | 99; 576 |
| Transactions, p50 / p99, ms: idle before; loaded; idle after | 19 / 60; 24 / 136; 36 / 205 | 23 / 110; up to 174 / 15,700 |
| **Ratio;** the same until the publish; the worst 10 s, ms | **2.27, a miss;** 1.86; 333 | |
| Commit p99, ms: idle; loaded; ratio | 28.7; 42.0; **1.46** | |
| The slowest 1% waited for, ms | The client's queue 131, page reads 42, the log 12 | The client's queue |
| Stolen while loaded: the primary; log nodes; page hosts' median and worst; worker hosts' | 4%; 8-12%; 6% and 46%; 5% and 17% | |
| A relay that does no work, at the start of the initial load | p99 59 ms; commit p99 33 | 42; 23 |
| Full redundancy after the page server's loss | 31 s | 77 s |
| The restarted log node | **Still recovering when the bookings ended, after 5 minutes** | |

Loading the table took 452 s, the expected answers 95 s and the final check 305 s.

### What stands in the way

- **A restarted log node does not catch up beside 30,000 bookings/s.** The log grew by 14.5 MB/s, and the node received about 15, so it stayed 450-590 MB behind.
  It became active 30 s after the bookings had stopped, at 18 MB/s. Until then commits needed both other nodes, and the loss of either would have stopped them. No data was at risk, since it neither votes nor acknowledges meanwhile.
  With 8,000 bookings/s and 8 page servers, it recovered within seconds. The cause was not traced then; it has since been [reproduced on one machine and fixed](bug-log-node-does-not-catch-up.md). Its peers' hosts have 2 cores and serve 110 readers; the three log hosts were 25% idle on average.
- **The ratio.** The median second's p99 was 57-65 ms in the loaded phases, against 46 before them. Short backlogs in the client made the period's p99. The worst 15 s, with up to 376 ms, fell into the merges, while the primary lost 17% of its CPU time.
  The second idle period had the same loss and a p99 of 205 ms without any load or scan. So the run does not separate bulk work from stolen CPU time and from the missing log node. But bulk work did not fall to its floor in those 15 s: page servers still sent 4.6 GB/s to scans.
- **Lost loaders cost about 45 of the 137 s:** 15 in the map and 30 in the build. Only the loaders of one host can read its input, and no partition can be built without every split.
  By calculation, mapping the lost output again needs 12 s. The first of it appeared 18 s after the kill, and that delay is not traced.
- **The slowest query misses 2 minutes.** After the publish, worker hosts were 25% idle and page hosts 61%, while each scan worker's one event loop was always runnable and took 29% of its CPU time. Which query was slowest is not recorded.
- **Three worker hosts reached their disk reserve,** with 1.1-1.2 GB free. No query failed. On 405b6710, 22 of 26 runs of query 3 did in that state.
