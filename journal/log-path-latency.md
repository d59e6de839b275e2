# Waits on the log path

## Problem

An interactive booking waited 3.15 times for the [confirmation of a read](read-confirmation.md), 0.61 ms each, and sysbench's
`oltp_read_write` waits 18 times. A round needs four wake-ups of about 37 µs, so most of that time was queueing: behind a write on the
log node's loop, and for the 300 µs between rounds.

## Changes

| Change | Evidence |
| --- | --- |
| A log node writes only on its write thread, and wakes the waiters outside its mutex | The thread alone took the commit p99 from 2.45 to 2.03 ms and the p50 from 1.15 to 1.24, in [one run of a prototype](night-roofline.md). It costs the log nodes [about 11 µs](log-protocol.md) for each transaction |
| A requested round starts as soon as the previous one is answered | With the thread, a similar prototype took the median wait from 0.61 to 0.33 ms, and did not lower the p99 |
| A statement after a reply inside a transaction requests its round when it begins | Reasoned only: the round overlaps its cache misses |

The committed versions were not timed on a quiet machine.

## Where sysbench's time goes

Before these changes, with 16 threads on a busy 32-core machine, at 856 transactions/s:

| Threads | CPU µs for a transaction | Times scheduled |
| --- | --- | --- |
| SQL loops | 2,403 | 27.7 |
| Page servers: range pool; read loops | 1,119; 584 | 4.8; 7.7 |
| Log nodes' append loops | 721 | 13.6 |
| The primary's log writer | 514 | 6.0 |

System calls are half of the SQL loops' samples: 24% in `send` and 21% in `epoll_wait`, most of both for wake-ups and task switches. So a faster
executor alone cannot close the gap to PostgreSQL. Each of the four range queries also goes to a page server, changes threads there twice, and
decodes strings again, which is 30% of the range pool. A cache of ranges on the primary would remove all of that.

## Prototypes

`bench/experiments/log_path_variants.patch` switches a running cluster between twelve variants, and its `sweep_variants.py` interleaves them.

| Variant | Open question |
| --- | --- |
| `direct`: each SQL loop asks a majority itself | It halves a round's wake-ups, but each loop pays for two sends. On a slow network it would multiply the packets |
| `logpoll`, `allpoll`, `dirpoll`: loops poll for 100-150 µs before they sleep | It removes most wake-ups, and takes cores from bulk work |
| `i300`: appends 300 µs apart | Three logs on one disk may gain nothing |
| `overlap`: the next write starts during a sync | **Unsafe as it is.** Recovery takes a gap before an intact write for lost data. Such writes would need a flag in their header |
| `+inline`: cached ranges of up to 256 rows stay on the read loop | They would delay the cache misses of bookings |
| `noconf` | The upper bound: no confirmation |

A run beside compilers, at a load average of 110, was overloaded in every variant, with backlogs of 5-11 s, and showed nothing.

## Blocking calls on a page server's read loop

From reading the code. `open` did run there when a segment had lost its descriptor; it now runs on a thread, and no test checks that. `io_submit` has at most
64 reads in flight, but lacks `RWF_NOWAIT`, so it can still block while the file system reads an extent tree.

## The one-definition rule

The primary and the scan endpoint each had a class `sidedb::RangeReader`. The primary's is now `RangeAccess`. It was found by listing duplicate
class names. No build with link-time optimization has checked whether it also explains the warning at `runtime/rpc.h`.
