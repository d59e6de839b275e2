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
saturated, which the primary cannot see. Nothing reserves cores for a client on the same machine.
