# The primary with many page servers

Code: `src/page_client/read_coalescer.cc`, `forwarder_selector.cc`, `src/page_server/reads/read_forwarder.cc`. Packets were counted with `bench/count_packets.py`.

## Problem

With 110 page servers the primary served only 20,000-26,000 bookings/s; with 12 it had room at 30,000. Row reads are [merged by server](many-machines.md#the-primarys-packet-rate) every 2 ms.
The 70 reads of such a period make 12 messages for 12 servers, and about 40 for 110.

**Question for separate machines:** is the packet rate of the primary's machine the cause, and does forwarding remove it? One machine can count packets, but they cost almost nothing there.
The cluster had 110 page servers on 37 machines of one core, a primary of 8 cores, three log nodes of 2 and a client of 6. The table had 6 million rows, and a row cache of 48 MiB
stood in for the misses of a large table. The client was that of the night. Traffic passes through a tunnel with one thread on each machine.

## The primary's packets at 30,000 bookings/s

Packets per second in both directions, from periods of 4 s with under 0.4 stolen cores.

| Kind | Direct | Forwarded | Grows with |
| --- | --- | --- | --- |
| Clients: requests and replies | 60,000 | 60,000 | The rate |
| Clients: acknowledgements without data | 17,000 | 9,000 | The share of transactions that take over 40 ms |
| Row reads | 39,600-40,900 | 11,300, with the range reads | Servers, unless they are forwarded |
| Range reads and hedges, from each SQL loop's own connections | 2,300-2,700 | 1,300-1,800 | |
| Log appends and rounds | 5,800 | 5,700-8,000 | |
| Progress polls | 1,900 | 1,900 | Servers |
| Health probes | 1,300 | 1,300 | Servers |
| Bulk reports of the page servers | 1,200-3,100 | The same | Servers |
| All | 130,000-132,000 | 96,000 | |
| The tunnel's thread, cores | 0.89-0.90 | 0.77 | |

Single runs on one busy machine, at 15,000 bookings/s and with the send interval fixed at 2 ms, showed what grows with the servers:

| Packets/s | 12 servers | 110 | 110, forwarded |
| --- | --- | --- | --- |
| Row reads | 5,500 | 17,400 | 7,300, with the range reads |
| Range reads and hedges | 1,000 | 1,700 | 450 |
| Progress polls; health probes; reports | 650; 140; 490 | 2,100; 1,400; 2,200 | 2,100; 1,400; 1,200 |
| The primary's connections to page servers that were in use | About 100 | About 800 | About 750 |

Each packet with data is one TLS record and one `send`. A request on a connection that was idle for 40 ms takes three packets, because TCP then acknowledges the response by itself.
The same timer makes a backlog expensive: once transactions take 40 ms, each gets a third packet, which raises the rate by a third just when the machine is short of packets.

## Options

| Option | Read packets/s | Verdict |
| --- | --- | --- |
| Merge for 10 ms instead of 2 | 22,000, by calculation | Each miss waits 4 ms longer, and the rate still grows with the servers |
| Choose the replicas that make the fewest messages | 38% fewer, by calculation | Both replicas' caches would hold each shard |
| **12 servers forward the reads of their groups** | 10,000-11,500, for any number of servers | Built |
| The same, sending every 3 ms | 7,500-8,400 | No better in two periods, both with over 1.6 stolen cores |

## Design

| Decision | Reason |
| --- | --- |
| Each server's message stays a call of its own, and only the packets are shared | A merged response would wait for the slowest of nine servers |
| The forwarder responds at multiples of the send interval on its clock | Responses then share packets, and it keeps no state |
| The request carries the primary's log identity, and the serving server checks it | The forwarder's own identity says nothing about a primary of another history |
| Any failure makes the primary ask the server directly | Errors then come only from the old path, and a partition between two page servers fails no read |
| A group keeps its forwarder while that responds and is not slow | With rotation, the responses of two sends could not share a packet |
| Hedges of row reads stay direct | They do not depend on the forwarder |
| It starts at 30 servers in a send, and ends at 21 | The send interval is half of the latency, so a fast network never gets there. The first version counted messages, so one statement with thousands of misses could start it in any cluster |

## Result

Periods of 7-8 s, interleaved on the same machines, in this order. The last eight restarted the primary. A dash means that the client's backlog outlasted its period.

| Reads | SQL loops | Stolen cores of the primary | Served/s | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Direct | 4 | 2.47 | About 21,300 | - |
| Forwarded | 4 | 3.48 | About 19,100 | - |
| Direct | 4 | 0.32 | 29,900 | 61 / 137 |
| Forwarded | 4 | 0.53 | 30,000 | 40 / 142 |
| Forwarded | 4 | 4.38 | About 12,500 | - |
| Direct | 6 | 0.86 | 28,700 | 1,607 / 1,838 |
| Forwarded | 6 | 0.70 | 29,900 | 39 / 141 |
| Direct | 4 | 1.33 | 27,300 | 1,760 / 1,910 |
| Forwarded | 4 | 2.12 | 26,900 | 462 / 957 |
| Direct | 6 | 1.67 | About 25,200 | - |
| Forwarded | 6 | 0.16 | 30,200 | 25 / 95 |
| Direct | 4 | 0.13 | 30,100 | 55 / 163 |

- Direct reads reach 30,000/s only on a host that withholds almost nothing, with the tunnel at 90%. Forwarding halves the median there.
- **Neither serves 30,000/s once a quarter of the CPU is stolen.** The SQL loops need 2.8-3.1 cores, so four of them are then saturated too. The stolen CPU varied more than the variants did.
- A forwarder handles 1,300-1,800 more packets/s to its group, which took 0.1 of a core with its tunnel.

The benchmark's client was near its own limit in those periods, and has since changed to epoll. With it, e0aafd3c ran on other machines: 14 of 2 cores for the 110 servers, 6 SQL loops and 2,048 connections.
Where the backlog outlasted the period, the rate is that of the replies in 4 s.

| Reads | Stolen cores of the primary | Packets/s: all; reads | Served/s | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Forwarded | 0.40 | 102,800; 12,200 | 30,100 | 24 / 101 |
| Forwarded, responses every 1 ms | 0.15 | 97,400; 14,300 | 29,300 | 24 / 294 |
| Direct | 0.76 | 123,800; 33,300 | 29,900 | 50 / 301 |
| Forwarded | 0.44 | 93,200; 11,300 | 30,000 | 28 / 264 |
| Forwarded, responses every 1 ms | 2.92 | 89,200; 9,200 | 23,600 | - |
| Direct | 2.54 | 106,400; 28,100 | 24,200 | - |
| Forwarded | 4.17 | 60,800; 6,800 | 15,500 | - |
| Forwarded, responses every 1 ms | 3.68 | 73,200; 8,300 | 18,800 | - |
| Direct | 4.41 | 54,800; 14,000 | 11,100 | - |

Responses every 1 ms cost 2,500 packets/s and gained no latency. A checked night on those machines then ran at 15,000/s with forwarding forced, while two forwarders were killed and a third was paused for 4 s.
It had no wrong answer and no failure, and a backlog throughout, with 3.7-4.7 stolen cores. Its publish took 25 s, in three attempts. With a row cache of 500 MB, which holds `voyages`, three publishes
waited 0.07-0.15 s for lock holders, also beside a backlog. So the likely cause was the small cache, and not forwarding.

## What stands in the way

- **The clients are three quarters of the remaining packets,** and the tunnel's one thread takes 0.77 of a core for all. Once other guests take a third of the machine, the rate falls with or without forwarding,
  although 1.1-1.4 cores stay idle. Only a gateway that multiplexes sessions, or a machine without such a tunnel, would remove that.
- **Polls, probes and reports still grow with the servers,** by about 55 packets/s for each, which is 6% at 110. They stay direct, because they decide whether a server is alive. Nodes on worker hosts now report every 700 ms instead of 100.
- **Low rates were not timed on separate machines.** The simulator's test shows that they are not forwarded. Where forwarding starts to beat direct reads is unknown; forced at 15,000/s, it had a p50 of 16-17 ms.
- **The misses were not reduced.** A booking had 1.25 row reads, about as many as the Zipf distribution leaves at 6 billion rows, by calculation. They are first reads of rows.
- **Wrong guess:** that 1,200 connections would keep the server's latency under TCP's 40 ms, and so save packets. On a host that loses CPU, they only limited the rate: 13,800/s with 3.7 stolen cores.

A profile at 30,000/s showed a SQL loop's 95 µs as flat, with about a tenth in the path of a miss. That path looked its server up by name in ordered maps, and searched the queued messages under a mutex.
It now uses hash tables, and the coalescer's loop merges the requests. By the profile that saves up to 3%; it was not timed by itself.

| The primary's host, per second | Calls |
| --- | --- |
| `send`; `recv` | 42,000; 32,000 |
| `epoll_wait`; `timerfd_settime` | 14,000; 4,000 |
| `read`; `write`, which are mostly the tunnel's | 58,000; 38,000 |

Tracing those calls slowed the primary, so they are for a somewhat lower rate.

## The log nodes

A log node held a reader's request for up to 20 ms, and the reader hedged after 20 ms. So with 110 page servers most requests went to two nodes, and each reader also probed another node every 40 ms.
The hedge and the probes now follow the batch interval, whose bound is 30 ms. With up to 12 servers nothing changes.

| With 110 page servers | Before, on one machine | After, on separate machines |
| --- | --- | --- |
| Packets/s of a log node's readers | 9,800 | 3,600-3,800 |
| Its read loops, cores | 0.32 | 0.11-0.22 |

The two columns are from different machines, so only the packets are comparable. With 12 servers the readers took 1,500 packets/s.
