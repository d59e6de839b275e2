# The cliffs of interactive nights

**Problem.** With one statement per round trip, the release's night had a p99 ratio of 128 at 30,000 transactions/s, and 69
at 15,000/s. Commit p99 rose only 1.3 times, so the bulk budget saw nothing. The guess was a convoy on hot rows, whose holders
wait for a miss.

## The trace

| Option | Verdict |
| --- | --- |
| A ring of events for each transaction | Reasoned only. It needs a reader, and the question is only where the time goes |
| **One cause at a time for each session, and sums over the slowest 1%** | Built. A clock reading for each wait |
| A fixed threshold for "slow" | It selects nothing when idle, and everything in a cliff. The threshold follows the 99th percentile instead |

A waiter samples its holder's cause once, when its wait begins. The time that a request spends in the primary's socket is not
measured: it counts for `client` inside a transaction, and for nothing before its first statement. CPU waits come from
the kernel's `schedstat`, by thread and not by transaction. The trace's own cost was not measured.

## What it showed

One 32-core machine, 10 million rows, interactive clients. Conditions changed every 3 s. Medians of the seconds' values, in ms;
the causes are the means of the slowest 1%.

| Bulk work | p50 | p99 | Queue in the client | Miss | Log | Row locks |
| --- | --- | --- | --- | --- | --- | --- |
| None | 3.9 | 8.5 | 0.1 | 2.4 | 3.7 | 0.4 |
| 8 cores, 40% of the disk | 4.5 | 11.8 | 0.2 | 3.2 | 4.5 | 0.6 |
| 16 cores, the whole disk | 119 | 170 | 162 | 3.2 | 7.6 | 2.5 |
| No limit | 1,530 | 1,725 | 1,729 | 3.0 | 13.1 | 3.7 |

**The guess was wrong.** Even in a cliff, a slow transaction spends about 20 ms in the server, and under a fifth of that on
locks. The rest is the wait for a connection. 256 connections carry 30,000/s only while the mean latency is below 8.5 ms. Idle
it was 4 ms, so anything that doubled it built a backlog, which took seconds to drain.

Two things made that doubling easy:

- **The benchmark's client.** It had one thread for each 8,000 transactions/s, pipelined or not. Interactive threads were 60%
  busy, and each transaction passes through its thread about five times. That is also why half the rate, with half the
  threads, did not help. It now has a thread for each 3,000/s. So part of the improvement over the release is a
  correction of the benchmark, and its share was not measured by itself.
- **Two log syncs for each transaction,** one to confirm its first read and one to commit. The confirmation no longer waits
  for a sync (`read-confirmation.md`).

The budget's signal was the latency of single round trips. It is now a whole transaction's time in the server.
Including the client's time would have let think time hide any delay.

A night that is overloaded before any bulk work starts now stops after 10 s of backlog. Before, it held bulk work at its
minimum and never ended.
