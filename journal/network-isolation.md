# Isolation on the network

## The problem

The budget limited CPU time and disk requests. Between machines, a scan batch or an upload part still left as one burst
of about 1 MiB, and a row read that followed it waited in the same queues.

**Roofline.** Two 8-core virtual machines, plain TCP sockets, 3 s per row. The round trip is that of a 200-byte message
on a connection of its own.

| Bulk traffic | MB/s | Round trip p50 / p99, ms |
| --- | --- | --- |
| None | 0 | 1.9 / 3.2 |
| One flow | 209 | 7.7 / 15.4 |
| One flow, round trip to a third machine | 209 | 2.0 / 7.9 |
| Four flows | 321 | 8.0 / 23.6 |
| One flow with a send buffer of 128 KiB | 107 | 1.6 / 4.0 |
| One flow paced by the kernel | 101 | 1.3 / 2.1 |
| The same | 196 | 1.6 / 8.0 |

So half of a link can be had for nothing, if it is used evenly.

## Options

Only the last was built; the others were reasoned about.

| Option | Verdict |
| --- | --- |
| Small send buffers | The limit is per connection, and a page server has one to each of 200 workers |
| `SO_MAX_PACING_RATE` | Also per connection, and it does nothing for uploads, whose senders do not know of each other |
| A controller on each page server, fed by its own probes | It would slow only the slow link. But it needs about 50 probes a second per server, and takes a descheduled virtual CPU for congestion |
| **One schedule per page server and direction, at a rate from the primary** | No new message, and the signal is the latency that is promised. Loads and scans wait for the slowest server anyway |

The rate takes the same steps as the thread budget. It has a state of its own, because no fixed number of bytes per
thread fits both a fast and a slow link.

## Result

3 page servers, 16 loaders, 6 analysts, 20 million rows, 3,000 transactions/s and five refreshes. About 28 s into the
loaded period, one page server's link was capped to 300 Mbit/s. One run each, at the same time on different machines.
The control has `disable_isolation` on the page servers, so it also lacks their CPU and disk limits.

| | Paced | Isolation off |
| --- | --- | --- |
| Transaction p99, idle / loaded, ms | 16.2 / 20.2 | 17.7 / 148 |
| p99 of the worst 10 s, ms | 31 | 266 |
| Refreshes before the cap, s | 13.7, 8.9 | 8.4, 11.0, 7.2 |
| Refreshes under the cap, s | 32.6, 21.6, 30.8 | 12.7, 19.3 |
| Scans, million rows/s | 12.9 | 32.5 |

The rate fell from 128 to 12 MB/s between two samples 5 s apart. Then it moved between 8 and 37 MB/s, on a link of 37.5.

## What failed, and what is left

- The rate first grew without transactions too, to 1.7 GB/s during an initial load. It now stands still then.
- Before the cap, the control's p99 was no worse than idle. On these machines the tail without bulk work is already
  several times a burst's delay, so pacing was not shown to gain anything on an uncapped link.
- One signal moves all budgets, so a slow link also slows compaction on every server: the paced loaded period took 143 s,
  the control's 82.
- Loaders' traffic with each other is not paced, even on a machine that they share with a page server.
