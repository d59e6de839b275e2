# CPU, stalls and disk reads of a transaction

## Problem

At 100,000 transactions/s, seven SQL loops must stay well below 80% busy, so at 50 µs per transaction. After
`transaction-path.md` they took 63–89 µs, and the profile was flat.

## Method

Two 8-core AMD EPYC virtual machines, 6 million rows, stock pgbench. Each version has a cluster of its own, and runs of 3 s
alternate between them; figures are medians of five to seven runs. The primary has **one** loop, so that it is saturated.
The hosts are noisy, and pgbench's own CPU per transaction moves with the noise, so the tables also give the ratio to it.
Two clusters of one executable differed by 2–3% in that ratio, and by 15% in the page servers' CPU.

## Roofline

| Resource | Measured | Per transaction |
| --- | --- | --- |
| Dependent memory access | 5 ns within 512 KiB, 70–100 ns within 4 MiB, 300 ns with a TLB miss. Huge pages in the guest gain 0–30% | 50 µs of user time can be as few as 200 misses |
| System calls, with the receiver's wake-up | 36% of the final loop | about 18 µs, two thirds of it for the one request and reply |
| The disk, shared with the logs | 38,000 reads/s of 20 KiB | see below |

The level-3 cache is shared with other guests and barely helps, so a connection's state is cold at each request.

## SQL loop CPU

| Change | µs, machine 1 | µs, machine 2 | Ratio to pgbench |
| --- | --- | --- | --- |
| Before | 68 | 79 | 0.95, 0.96 |
| epoll instead of Asio | 56 | 76 | 0.82, 0.92 |
| Fewer and overlapping cache misses | 44 | 65 | 0.72, 0.83 |
| Unix sockets between loopback nodes, a later pair of runs | 57 to 51 | 51 to 55 | 0.83 to 0.78, 0.78 to 0.72 |

- **epoll.** Asio tries a read before it waits, which fails once per request, and polls between any two posted callbacks.
  Now a short read counts as drained, and a chain of callbacks polls every 100 µs.
- **Cache misses.** These parts were measured only together:
  - A request prefetches its connection's and session's memory at once.
  - The row cache has one array of buckets, so the keys of a pipeline overlap their misses. A lookup was six dependent
    misses, and is three.
  - A row is one allocation whose size is in its pointer.
  - Recent versions are in hash tables until their map has a range read.
  - A spinning mutex unlocks with a plain store.
  - A row inserted into a table that nobody has read within 16 MiB of log is not cached. Booking events, 0.9 per
    transaction, no longer take cache space.
  - A written row is not decoded again without RETURNING.
- With one statement per round trip, all of it took the loop from 189 to 147 µs on machine 2 (0.85 to 0.70).
- **Contention is small.** `engine_benchmark` took 24–30 µs per transaction with one loop, and 23–31 µs with seven at
  160,000–180,000 transactions/s; spinning was 3%.
- **The simple protocol** ran libpg_query's lexer, with its protocol buffers, on every statement. `QueryTemplates`
  remembers where the lexer found the literals of a text, and matches later texts byte for byte around them. The loop went
  from 223 to 158 µs (0.91 to 0.73), and from 4,400 to 6,200 transactions/s.

## Stalls

A trace of the scheduler and the disk at 12,000 transactions/s showed that the prefaulting thread took up to 10 ms to clear
one huge page, because the hypervisor faults in 512 small ones. The log writer shares its core, and waited over 3 ms 26
times in 5 s. With the thread at idle priority that happened 5 times. The other long waits were flushes on busy cores, and
discards of deleted files, which block the disk for 5–15 ms.

## Disk reads

Misses are compulsory, so neither the row cache's policy nor its density changes them until it is full. Under the Zipf
distribution over 50 million rows, `n` transactions leave `1.4 * E1(1.4 n / 775,000,000) / 15.5` row misses per
transaction, and listings add about a quarter. Each shard is read from one replica, so page caches of 23% of both copies
serve 46% of the misses.

| Transactions since the start | Disk reads per transaction | Disk-bound rate, without the logs |
| --- | --- | --- |
| 1.5 million | 0.38, measured | 100,000/s |
| 5 million | 0.27, computed | 140,000/s |
| 11 million | 0.20, computed | 190,000/s |

So at 100,000/s these reads alone keep the disk 50–100% busy, and the disk is a tighter limit than the loops.

**Hedges** are limited to 3% of the requests after a burst of 48. While another process wrote 32 MiB to the disk every
70 ms or so, disk reads per transaction were 0.45–0.52 without the limit and 0.40–0.45 with it, in eight pairs of runs. p99 was
2 ms higher on one machine and no different on the other. With 5,000 closed-loop connections, hedges added 1% with or
without it, probably because the epoll loop reads responses before it runs timers.

## The roofline of 120,000 and 60,000 a second

Eight cores allow 67 µs per pipelined and 133 µs per interactive transaction, at full utilization. A profile of seven
saturated loops, with 4 million rows and 12 page servers on a shared 32-core virtual machine, gave 90 and 180 µs:

| µs per transaction | Pipelined | Interactive, 5.3 round trips |
| --- | --- | --- |
| SQL loops, user code | 51 | 69 |
| TCP to the client, without wake-ups | 13 | 53 |
| Waking the client | 6 | 22 |
| Messages to page servers, three quarters of it wake-ups | 9 | 12 |
| Other system calls | 1 | 5 |
| The log writer, and dropping applied versions | 10 | 19 |

- **The kernel alone takes 92 µs of an interactive transaction.** A loopback `send` runs both sides' TCP, about 8 µs. Waking
  an idle virtual CPU costs the sender about 25 µs. The entry into system calls is 3%, so io_uring has little to gain.
- **User code is flat.** No function has more than 2%. An amendment takes about 22 µs with warm caches, in a long pipeline on
  one row. So the goals need user code that is about twice as fast, and no single change offers that.
- **TLS** on the SQL port is 11% of an interactive primary, in OpenSSL's per-connection state more than in the cipher.

One change lowers the latency near saturation. A transaction is a chain of about ten callbacks, and a busy loop polled
between any two, so each link waited for a poll's new requests. A SQL loop now runs such chains for up to 500 µs first. At
85,000/s offered, with the variants alternating every 250 ms, p50 fell from 1.86 to 1.73 ms and p90 from 10.1 to 4.8 ms. At
30,000/s it made no difference.

Afterwards, one run of `measure_capacity.py` with 5 million rows, 18 s of warm-up and 3 s a rate, on 28 cores of the shared
machine whose other work was suspended or confined to the rest:

| Offered and served | p50 / p99, ms | Primary, µs per transaction |
| --- | --- | --- |
| Pipelined, 70,000/s | 1.7 / 4.9 | 84 |
| Pipelined, 80,000/s | 1.7 / 4.7 | 77 |
| Pipelined, 90,000/s | 2.3 / 12.8 | 74 |
| Interactive, 30,000/s | 2.3 / 5.8 | 186 |
| Interactive, 45,000/s | 2.9 / 7.5 | 148 |

Both goals are missed. Below saturation, most of a slow transaction's time is a sync that takes 1-4 ms on all three log nodes
at once. One cause is the kernel thread that issues flushes: it usually runs on the core of the disk's interrupt, and in a
trace on a busy machine, 2% of its wake-ups waited 0.4-1.2 ms there behind another thread.

| Tried | Result |
| --- | --- |
| The executable's code on huge pages | 104, 96, 90, 87 µs against 101, 102, 90, 86, in two simultaneous clusters |
| All reads, then all statements, then all replies of a poll, for the instruction cache | 139 µs instead of 145 interactive, and 68 instead of 66 pipelined: within the noise |
| Prefetching the commits whose versions are dropped | 0.2 µs less |
| 12 or 16 loops instead of 8, at 30,000/s interactive | 253-256 and 277 µs instead of 217, because loops sleep more often; no lower latency |
| Each of 8 loops pinned to a core, at 30,000/s | 133 µs instead of 149 pipelined, and 200 instead of 218 interactive; the same latency. `core_count` does that, and stays off because only the operator knows which cores are free |

## Rows and expressions

With the [range cache](range-cache.md), sysbench's 400 range rows were 28% of the SQL loops. These changes were measured only together, in two clusters
that ran at the same time on a busy machine:

- Comparisons and arithmetic of integers are evaluated without `Value`s or a `Computation`. A filter took 175 ns a row before.
- `Value` is a tagged union. `std::variant` called a visitor for each copy and destruction.
- `Task::make_completed()` has no frame, so filters, projections of columns and buffers allocate none for a row.
- An update copies runs of unchanged cells as bytes, instead of decoding and encoding each. `read_varint()` is inlined.

| SQL loops, µs for a transaction (of them user time) | Before | After |
| --- | --- | --- |
| sysbench, 64 threads | 960 (730) | 768 (567) |
| Pipelined bookings, two runs | 61 (51), 56 (46) | 59 (47), 54 (44) |

## The limit of interactive clients

Single runs of 405b6710 on a quiet 32-core machine, with 7 SQL loops, 256 closed-loop clients and 1 million rows:

| Workload | Rate | SQL loops, µs for each |
| --- | --- | --- |
| `SELECT 1` | 345,000-359,000/s | 19-20 |
| Pipelined bookings | 88,000/s | 76 |
| Interactive bookings, 5.3 round trips | 35,000-39,600/s | 170-186 |
| The same without read confirmation | 39,400/s | 176 |

- **70,000 interactive bookings/s are out of reach of 7 loops on this machine.** Their round trips alone, at the cost of `SELECT 1`, take 103 µs, which allows 68,000/s before any row is read.
- The kernel has 55% of the loops' samples. 17% are in the unlock at the end of a wake-up, where the virtual machine sends an interrupt to the client's idle core. Behind a gateway, whose busy loops need
  fewer wake-ups and use a Unix socket, the primary took 131-143 µs and served 46,500-48,700/s.
- The greatest user function is `operator new`, with 1.4%. The checks for triggers, enums and databases do not appear in the profile.
- The loops sleep less than 0.05 times for a transaction, so confirmations cost latency, but no throughput.
- At 30,000/s the loops are about 80% busy without their polling, so the p99 of 9-14 ms is probably queueing.

`bench/experiments/cold_error_paths.patch` replaces the `std::variant` in `Result` and marks its error paths as cold. In two files, `plan_execution.cc` and `query_processor.cc`, the code outside
the cold sections shrank by 35% and 22%, and one compilation took 10% and 16% less time. It was [timed later](#after-the-release).

Not built: confirming a `REPEATABLE READ` snapshot once. A later statement also shows the newest catalog, sequences and locks, so each of those would need to request its own round.

## What failed

- **Link-time optimization** gave 1.14 against 1.19 in the ratio, and no change in µs. Its link took 220 s on a busy machine. Not used.
- Prefetching both candidates of a skip-list step left log apply at 15.1 µs per transaction, half of it in that search.
  Prefetching the allocator's next free block left `operator new` at 2.3% of the loop. Both were dropped.
- The first measurements had two loops, which were not saturated, and showed 0–3% for the cache misses. A loop that has less
  to do sleeps more and batches less, so its CPU per transaction hides a gain.

## Not done

- Caching whole encoded pages on the primary would remove most misses of this table, but only because it fits in memory.
- Profile-guided optimization would tune the executable to the benchmark, and triple the build.
- A transaction creates about a hundred coroutine frames. Waking other processes is 5–12%.

## After the release

**Question:** have the several hundred fixes since 405b6710 raised the CPU time of a booking, and what do the build changes gain? The machines have no instruction counters, and the local one was
too busy to resolve 5%. So two clusters ran at once on each of four virtual machines of 8 cores, with one saturated SQL loop, 96 clients and 400,000 rows. The figures are the medians of seven
ratios of the primary's CPU time for a booking, as "user time; all".

| Builds | Pipelined | Interactive | Pipelined, by the gateway | Interactive, by the gateway |
| --- | --- | --- | --- | --- |
| 6d92323e over 405b6710 | 1.00; 0.97 | 1.03; 1.01 | 1.02; 1.00 | 0.99; 1.00 |
| 099c0184 over 405b6710 | 0.95; 0.96 | 0.99; 0.97 | 1.01; 0.99 | 1.01; 1.03 |
| With `cold_error_paths.patch` over without, first machine | 0.95; 0.97 | 0.91; 0.97 | 0.94; 0.93 | 0.93; 0.95 |
| The same, second machine | 0.93; 0.92 | 0.96; 0.98 | 0.93; 0.95 | 0.95; 0.97 |

- **The fixes cost nothing that this method resolves.** The gateway's own time was within 4% too. The booking mix calls no routine, so it does not time the statement views' work for those.
- **The patch saves 4-9% of the user time,** and 2-3% of an interactive booking, half of which is the kernel's. The executable's code shrinks by 4.5%. On 98114dab the C++ tests pass with it, with the
  simulations' first ten seeds. It was not applied: it meets no target by itself, and the sanitizer builds and cluster tests have not run with it.
- **Link-time optimization no longer links.** With the patch, GCC's whole-program stage had 66 GB after 8 minutes, and was ended. Its warnings at `runtime/rpc.h` are about the names of coroutine frame fields,
  which the `SIDEDB_CO_` macros number differently in each file.

**What stands in the way of interactive clients.** On the fastest of these machines, an interactive booking took 53 µs of user time and 57 of the kernel's; a pipelined one took 33 and 18. The difference is
4.3 more round trips, each with one `recv`, one `send` and a share of a wake-up, and none of those calls is redundant. In a profile, no user function had 3% of a SQL loop, and the execution of plans had a fifth.
So halving all user code would save a quarter. Only fewer system calls could do more, which needs a gateway that multiplexes sessions.
