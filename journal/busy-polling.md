# Polling instead of sleeping

## Problem

Each statement of an interactive transaction waits for a [confirmation](read-confirmation.md), which wakes four threads in turn: the log
writer, a log node's loop, the log writer again, and the SQL loop. With few clients all of them are asleep each time. sysbench at 16
threads ran at 0.63 of PostgreSQL's rate; without confirmations it was 1.87 times as fast.

## Variants

One cluster on a quiet 32-core virtual machine, at 91643b09, switched between the variants every 0.5 s (1 s for sysbench). The primary had 8 cores, and
the table 1 million rows. Latencies are the median of three periods at 30,000 bookings/s, in ms; cores are the primary's and the log nodes'.
Differences of about 10% are noise.

| Variant | Pipelined p50 / p99, cores | Interactive p50 / p99, cores | sysbench/s: 16, 64 threads |
| --- | --- | --- | --- |
| Unchanged | 1.62 / 2.63, 5.7 | 4.36 / 7.67, 8.6 | 1,505, 4,168 |
| Rounds ask only two of three log nodes | 1.62 / 2.58, 5.7 | 4.49 / 7.83, 8.4 | 1,377, 3,933 |
| Appends 300 µs apart instead of 600 | 1.51 / 2.72, 6.3 | 4.46 / 8.03, 8.8 | 1,580, 4,157 |
| Appends 100 µs apart | 1.58 / 3.15, 6.5 | 4.85 / 10.48, 8.9 | 1,580, 4,278 |
| The log writer and log nodes poll for 100 µs | 1.60 / 2.99, 6.7 | 3.38 / 8.28, 10.5 | 2,080, 4,074 |
| They and the SQL loops poll for 30 µs | 1.61 / 2.78, 6.7 | 3.36 / 8.62, 9.8 | 2,003, 4,685 |
| The same for 100 µs | 1.50 / 2.85, 8.2 | 4.00 / 10.30, 10.9 | 2,851, 4,363 |
| That, two log nodes, and appends 300 µs apart | 1.41 / 2.90, 9.0 | 2.91 / 7.18, 10.9 | 2,740, 4,504 |
| 300 µs of polling, rounds at once, appends 100 µs apart | 1.19 / 3.34, 11.4 | 2.99 / 7.65, 11.6 | 2,648, 4,374 |
| No confirmation: the bound | 1.58 / 2.47, 5.4 | 2.98 / 6.21, 8.1 | 2,809, 4,707 |

**Wrong guess:** that the 600 µs between appends cause the commit's tail. Shorter intervals lower the median by 0.1 ms at most, and raise the p99:
the three logs share one disk, which serves one request at a time.

## Decision

Polling for 100 µs makes the confirmation free for few clients. For pipelined traffic it takes 2.5 cores and gains nothing. So a loop
polls only after a hint:

| Loop | Hint |
| --- | --- |
| SQL | A reply inside a transaction waits, or has left |
| Log writer, log node | Rounds are under 300 µs apart on average. The listings of 30,000 pipelined bookings/s stay below that rate |

A loop also backs off if under a quarter of its polls find an event, as with distant clients, and for 20 times the length of any preemption.

Rejected: SQL loops that ask the log nodes themselves. With polling, the hand-off to the log writer needs no system call, and one round still serves all loops.

## The gateway

A relayed statement takes two reads and two writes, about 25 µs. So four loops, the local default on 32 cores, were saturated by 30,000 interactive bookings/s. A local gateway now has as
many loops as the primary. With `bench/experiments/gateway_polling.patch`, which is not applied, a loop also polls after it has forwarded a message of an open transaction block.
One run each on a quiet machine, with two periods where two figures are given:

| Gateway | Order entry/s, 16 clients | Interactive p50 / p99 at 30,000/s, ms | Its µs for such a booking | Interactive maximum | Pipelined p99 at 30,000/s; its µs |
| --- | --- | --- | --- | --- | --- |
| 4 loops | 2,453, 2,758 | A backlog: 130 / 289, 159 / 266 | 138, 135 | 31,600/s | 2.87; 52 |
| 8 loops | 2,886, 3,030 | 3.6 / 9.8, 3.4 / 9.2 | 163, 162 | 46,500/s | 2.69; 60 |
| 8 loops that poll | 3,949, 3,895 | 2.8 / 8.7, 4.7 / 13.8 | 235, 219 | 48,700/s | 2.80; 61 |

Polling gains a third for few clients. At 30,000/s it takes two more cores and shows no gain in the tail. Not tried: polling only while a loop has few open transactions.
