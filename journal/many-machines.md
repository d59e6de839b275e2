# The booking night on many machines

`earlier-benchmarks.md` has the machines and the final figures, and `network-isolation.md` the pacing of bulk traffic.

## Checking 600 million rows

The benchmark generated its input, computed its expected answers and read back every row in one process. At this size
that is 290 GB of CSV and about as much result text.

| Part | Change | Time at 600 million rows |
| --- | --- | --- |
| Input | Loaders write it on their own disks | About 5 s per refresh |
| Expected answers | Group totals and the checksum add up over key ranges, so loaders compute them, in one pass instead of two. The driver adds the transactions' effects | 25-30 s |
| Which refresh has a key | The inverse of the key permutation replaces a table of 1.2 GB | |
| Final check | Each loader reads a key range from a scan worker on its own machine | 130-170 s after a night of 6 minutes, with the driver's matching of the history |

Running `sidedb bench generate` on each machine beforehand would have needed no loader request. But the initial table is
loaded in batches, and the other parts needed the loaders anyway. The requests carry only numbers.

## The primary's packet rate

The first full night had no wrong answer, but served 28,900 of 30,000 transactions/s. Idle commit p99 was 30 ms on a network
with a round trip p99 of 5, and the backlog reached 10 s. The primary used 2.7 of its 8 cores. Its machine handled 117,000
packets/s, and the tunnel's one thread was 92% busy. With 3 page servers it had been 95,000 packets/s and 12-16 ms: 4 loops
times 12 servers leave about one read per message.

Each row is one run with 12 page servers, 4 million rows, a miss rate of 72% and 30,000 transactions/s. Ranges cover its
three periods of about 6 s.

| Merged reads | Append interval | LZ4 | Packets/s | Sent MB/s | Commit p50, ms | Transaction p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| No | 0.6 ms | No | 104,000 | 52 | 15.6-18.9 | 885-2,047 |
| No | 2 ms | Yes | 115,000 | 31 | 10.0-13.3 | 28-456 |
| Every 2 ms | 2 ms | No | 82,000 | 53 | 10.5-13.6 | 26-63 |
| Every 1 ms | 1 ms | Yes | 91,000 | 32 | 6.9-9.7 | 21-36 |
| **Every 2 ms** | **2 ms** | **Yes** | 82,000 | 31 | 7.0-7.8 | 22-23 |

All rows but the first also allowed 32 pending appends instead of 8, which was not kept. A fixed 2 ms would hurt on a fast
network, so the intervals are a half (reads) and a third (appends) of the measured latency, up to 2 ms. Within one
machine, reads are not merged and appends are not compressed. The adaptive and the fixed intervals were not compared on
the same machines.

Pinning the primary's loops to cores made it worse: commit p50 was 22 ms.

## Serial round trips

Idle p99 was 23-30 ms even at 2,000 transactions/s, against a bare round trip's 5-6. `round_trip_test.cc` counts round trips
from a SQL client in the simulator, with a fixed 4 ms between all machines and every row a cache miss. The figures are the
greatest of 19 transactions; the busy cluster commits 2,000 a second.

| Transaction | Client + misses + commit | Idle | Busy, intervals by latency | Busy, intervals by packet rate |
| --- | --- | --- | --- | --- |
| Pipelined amendment | 1 + 1 + 1 | 3.09 | 3.75 | 3.22 |
| Pipelined creation | 1 + 1 + 1 | 3.09 | 3.72 | 3.25 |
| Listing | 1 + 2 + 0 | 4.09 | 3.54 | 3.09 |
| Interactive amendment | 6 + 3 + 1 | 11.2 | 11.8 | 10.6 |
| Interactive creation | 5 + 1 + 1 | 7.1 | 7.8 | 7.3 |

All three columns have the rounds of `read-confirmation.md`. On an idle log, the confirmation of a read is one more round trip.

The intervals of the previous section delayed each miss and each commit by up to 2 ms, also where the packet rate was no
limit. Now a message of row reads delays the next by 170 µs, and a record lengthens the interval of appends by 60 µs, up to
the earlier bounds. At 30,000 transactions/s with 12 page servers, both should still reach those bounds. That is computed:
none of this was measured on real machines, and the test kernel has no netem.

A listing also read one page of each run of its index in turn, so its latency grew with each refresh. A page server now reads
the first pages of all runs at once. A unit test counts the attempts; the latency was not measured.

## Slow page servers

A page server whose host took more than half of its CPU time held up every scan, and ended its compaction minutes after
the others. A server that has finished its part of a scan now takes shards from one whose batches take twice as long.
The first version took shards from any server that was behind, which reads uncached replicas in a healthy cluster. The
gain was not measured by itself. Loads have no such remedy, since both replicas must store each segment.

## Wrong guesses and what is left

- The benchmark took a refused connection as the sign of a dead page server. A lost machine is silent, so the fault run
  waited 11 minutes for its compaction.
- The 60,000 packets/s of the clients remain. Only a proxy that multiplexes connections could move them off the primary.
- A few single seconds of each night have a p99 of 150-280 ms, in idle periods too. They decide the worst window, and were not traced.
- Scan workers with 7 GiB write 400-1,200 MB/s of spill files in total, probably for the grouping by 3 million customers.
- A standby took 1.2 s from winning its term to serving SQL, probably to clear the buckets of a 12 GiB row cache.
- A publish takes 5-7 s of a refresh's 20-47, even when no transaction runs: it checks the primary's cached keys.
- Beside transactions, a refresh's planning took up to 10 s instead of 0.5, which is as long as the controller waits for shard moves.
