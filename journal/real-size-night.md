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
