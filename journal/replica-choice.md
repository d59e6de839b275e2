# Choosing a replica by its latency

## Problem

A page server that answered 100 ms late kept its reads: 11 to 14% of all reads took over 100 ms. The selector knew one mean latency for all servers, and
took any steady stream of responses for health. Hedges are limited to 3% of the reads.

## Design

The selector keeps the root mean square of each server's latency, in which one response of 50 ms outweighs hundreds of fast ones. A shard's
reads leave the preferred replica if another is twice as fast and 1 ms faster. Without the margin, noise would spread a shard over both caches.

A slow server still gets a read after every 200 diverted ones, which keeps it out of the p99, or after 1 s. With the usual weight of 1/64 those few
responses would need minutes to outweigh the slow ones, so the weight grows with the time since the last response.

A hedge used to go to the replica after the preferred one, which may now be the one that was tried. It names that server instead.

Transactions' reads are hedged after twice the mean latency instead of six times, still within 3% of the reads. That matters only where the mean exceeds 0.33 ms.
A prototype of it lowered the p99 on many machines from 22.4 to 19.7 ms, and the maximum during a pause from 236 to 49 ms. It was not measured again by itself.

Bulk reads keep their affinity: their cost varies too much, and a paced server is slow on purpose.

## Result

With 300 sessions at 5,000 reads/s and one of three servers delayed by 100 ms, 0.1% of 139,475 reads took over 100 ms, in one run on a busy machine.

## On a machine that is short of CPU

At a load average of 85 on 32 cores, one run had 5.1% of the reads over 100 ms, against 0.3% in a later run without the delay. The guess was that a healthy server loses
its reads to the slow one as soon as it exceeds the hedge delay of 2 ms. A variant kept them on it for up to half of the slow server's latency. Both ran at the same time:

| Reads over 100 ms | 486a7ae0 | The variant |
| --- | --- | --- |
| Load average of 55 to 67 | 0.0%, 0.0%, 0.0% | 0.0%, 0.0%, 0.0% |
| Both clusters on four shared cores | 0.5%, 7.7%, 6.9% | 0.4%, 8.1%, 6.3% |

The slow server got 5 to 29% fewer reads, but the tail did not change, so the variant was not kept. The second row has no run without the delay, so it may be the lack of CPU alone.
