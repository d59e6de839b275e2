# The night at real size

Code: `bench/multi_host/`, `src/bench/final_verifier.cc`. [Many machines](many-machines.md) has the earlier runs with 600 million rows.

## The benchmark's own limits

| What grew | With | Now |
| --- | --- | --- |
| The final check: a copy of the history, and hash tables of all its writes | The night's duration: about 250 bytes for each transaction by calculation, so 13 GB in 30 minutes | It matches a million transactions at a time, by voyage and then by key range. The history itself keeps 48 bytes for each |
| Input files | The number of refreshes | `--limit-input-disk` keeps one. It is off by default, since generating the next one then falls into the loaded period |

**Wrong guess.** That the expected answers grow with the table. Their largest map holds 2,000 customers at any size.

The first rehearsal, with one loopback address for each host, failed at its first load: a load now refuses an empty import directory, and the
benchmark wrote `voyages` to one disk only. No test had two input disks. Each disk now gets a file.

## Review of these changes, and of three tests

A model that wrote none of them compared them with 128e35d8, and the last row with a3b7a83.

| Change | Verdict | Action |
| --- | --- | --- |
| The final check matches events by parts of the voyages | **Weaker**: an extra event that each part's condition missed was not seen. Shipments are covered by the checksum | It also compares `count(*)` of the events with the committed writes |
| It checks amendments by key range, and keeps the history unchanged | As strict: only initial keys are amended, and an unknown outcome still has no end time | None |
| `NightLoader` repeats each refresh under its label | As strict by default. With `--limit-input-disk` a repeat precedes the next refresh, because its files must exist | None |
| `booking_night`: the gateway's URL; `night_figures`: the type of `replica_count` | No check changed | None |
| `UncheckedEntriesAreRestoredAfterThePublish` counts probes when the record is buffered | **Weaker**: a publish that waited for the restoration before its reply passed | Reads are paused from that moment. The reply must arrive, still with no probe |
| `InterruptedIndexSweepTest` waits until the stale entries are gone | **Weaker**: it checked a server before the other had finished, and before a repeated sweep | It checks both after both have finished, and 10 s more |
| The hot shard's test reads 1,000 rows instead of 2 | As strict, and required by the range cache. The rate, the window and the timeout are unchanged, and the count and maximum imply the keys | None |
| An index build compares its built entries with the mapped ones | **Weaker**: a row for which no key was encoded went unnoticed | Only a partial index does. Any other must have an entry for each row again |

## Question 1: does a tenth of the layout work, and what would the whole cost?

A rehearsal of 8 million rows on one machine passed, and took 27 µs of the bulk roles' CPU time for each row: 45 core-hours at 6 billion. That machine has
59 GB of disk, and 600 million rows need about 240. So it cannot say:

- whether 60 million rows for each page server and 30 million refreshed rows for each worker host fit disks of 32 GiB, with a server lost;
- how long each step takes when traffic passes through a network, and so how many core-hours the full size needs;
- whether the night passes with faults when page servers have only 2 cores.

The cluster has the full layout's size for each host, and a tenth of its page servers and worker hosts: 20 machines with 58 cores.

**Answer**, from one run of 2e0ddee3 with 600 million rows. Two loaders were killed 14 s into the refresh, a log node after 28 s, and a page server's
machine was destroyed after 48 s. No answer was wrong, and no transaction or query failed. It cost 27 core-hours, of which 1.4 went to a first start without the executable.

| Step | Seconds | CPU of the page servers; of the worker hosts |
| --- | --- | --- |
| Generating and loading the table | 310 | 20%; 74% |
| Expected answers | 110 | 3%; 93% |
| The refresh: map, build, seal, publish | 46, 86, 97, 5 | 52%; 55% |
| The rest of the night | 270 | |
| The final check | 565 | 11%; 58% |

- The disks suffice: 4.3 GB stayed free on the fullest page server, with a tenth of the servers lost, and 8.6 GB on the worker hosts. The benchmark peaked at 1.6 GB for 15 million transactions.
- The p99 rose from 26 to 123 ms, and that of commits from 10 to 39 ms. With two log nodes left, commits had 44 ms in the idle period afterwards too.
- Redundancy returned after 181 s, and the seal waited for it. Repair has floors for CPU and disk, but the network's limit fell to 8-20 MB/s for each machine, so a shard took 40-50 s.
- The final check read key ranges of just 2 million rows, from which on a query is distributed, so every row passed through an exchange. It now turns that off.

## Question 2: can the primary's machine serve 30,000 bookings/s from 100 page servers?

It handled 92,000 packets/s with 10 page servers, and the thread that carries its traffic was 82% busy. Reads are merged by server, which 100 servers prevent:
about 125,000 packets/s by calculation, where [117,000 was the limit](many-machines.md#the-primarys-packet-rate). Loopback has no such cost, so one machine cannot tell.
An overload would end the full night after its whole table has been loaded. Also open: whether one core suffices for a page server, which would save a quarter of that night's cost.

The cluster has 100 page servers of one core, but only 120 million rows and 4 worker hosts: 110 machines with 138 cores.

**Answer: no**, on 4a1acd90, for 25 core-hours. At 30,000/s the primary completed 18,000-24,000, with 2,048 and with 4,096 connections. Its machine lost 31% of its CPU
time to other guests and dropped 4,000 packets/s, so the run does not separate the server count from that machine. Its polls of the page servers' progress, 20 a second
for each, took 6,000 packets/s with their acknowledgements. At 20,000/s and 40 million rows the night passed, with a p99 of 111 ms idle and 105 ms loaded. Page servers of one core were 8-20% busy, and the final check
took 30 s, or 1.3 million rows/s.

So the full night runs its clients on the primary's machine, which takes their 60,000 packets/s off the network. Its latencies then lack the client's round trip.

## Question 3: do the token buckets hold when bulk traffic crosses a network?

The scheduler now paces each machine from shared buckets, and repair has a floor on the network. On one machine no byte crosses a link, a lost page server
refuses connections at once instead of being silent, and the table is 30 times smaller. So it cannot say whether the first night's three misses remain: the p99 ratio, the slowest query and
the time to full redundancy. The cluster and the faults are those of question 1, which is the smallest layout whose disks hold 600 million rows.

**Answer**, from one run of 6d1107d5, for 23 core-hours. The faults came later than in the first night: about 100, 115 and 135 s into the refresh. No answer was wrong, and nothing failed.

| | 2e0ddee3 | 6d1107d5 |
| --- | --- | --- |
| The refresh: map, build, seal, publish, in s | 46, 86, 97, 5 | 58, 119, 45, 2 |
| Full redundancy, s | 181 | 88 |
| Slowest query, s | 255 | 213 |
| Loaded p99 of transactions; of commits, ms | 123; 39 | 91; 25 |
| Idle p99, ms | 26 | 1,701 before and 181 after |
| The final check, s | 565 | 400 |

These are single runs on different machines. Redundancy has two changes, whose gains were not separated: the network floor, and
that a copy no longer begins with a timeout of 10 s at the lost server. That was found in the logs of `measure_growth.py seals`, where half of the copies began with a refused connection.

- **The ratio is still unknown.** The benchmark printed 0.5, which means nothing. In three backlogs, two of them without a refresh or a scan, the primary's machine lost 2.5-3.8 of its 8 cores to other guests.
  The median second had a p99 of 27 ms in the first idle period, 23 in the map, 36 in the build, 39 in the seal and 26 in the merges.
- **Wrong guess.** That the third backlog came from the merges that all servers began once the last old query had ended. They preceded it, but were nearly paused during it, and the page servers were 13-47% busy.
- **The slowest query misses 2 minutes.** 40 analysts shared 16 cores with the loaders and got 6.7 of them, at 18 ns a row. An average query thus takes 65 s.
- The build stood at 90% for 55 s. The likely cause is that only the two other loaders of their machine could read the killed loaders' files again.
- Peak memory: the primary 18.3 GB of a budget of 21.5, a page server 5.40 of 5.27, a scan worker 8.89 of 8.59, and a loader 1.08 of 1.61. The peaks include the executable. 4.3 GB of disk stayed free, without the holds of revertible loads.

**The full size was not run.** It needs all rows of [the table](targets.md#real-size), of which three do not hold, and a night of this size that passes.

## Rows of a key range

A scan with any filter was distributed from 2 million rows on, although fragments that return every row only add a hop. Filters that the key range expresses exactly no longer count.
Three copies of 3 million rows, with 4 workers, in alternating runs on a busy machine: the workers' CPU time was 5.9, 7.4 and 7.9 s before and 5.6, 5.9 and 7.2 s after, and 405 MB are no longer exchanged.
The cost is that an expensive select list over a key range now runs on one worker, as it always did over a whole table. The final check already had distribution off, and no analyst's query is of this kind.
