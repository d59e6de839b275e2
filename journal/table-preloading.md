# Preloading small tables

## Problem

The row cache fills one row at a time. PostgreSQL fills its cache by pages, so it is warm after a few thousand transactions. After 8 s of the order-entry mix, each
transaction still had 2.4 misses, and one of sysbench had 2.5 after 6 s, although all tables fitted in a tenth of the cache. The same happens after every failover and load.

## Design

`TablePreloader` counts a table's misses since its last publish. At each power of two from 256, it asks the page servers for the row count.

| Decision | Reason |
| --- | --- |
| It starts once there is a miss for 64 rows | A row of a range read costs a few microseconds, and a miss about 60. So a useless preload costs a small multiple of the misses that preceded it |
| A table may take an eighth of the cache, and none is read once the cache is half full | A preloaded row then evicts nothing, and the night's `shipments` is never read |
| Rows go into the row cache | They have exact stamps there, so locks and writes can use them. The range cache has none |
| A row is skipped if the map's base LSN has advanced during its read | A later version could have been dropped meanwhile. The row stays an ordinary miss |

## Result

`compare_transactions.py --clients 16 --seconds 3 --repeats 2` on a quiet 32-core machine, alternating between 405b6710 and the same code with preloading. Each cell is one cluster.

| Transactions/s | First round | Second | Third |
| --- | --- | --- | --- |
| sysbench, before | 3,014, 2,983 | 2,870, 2,710 | 2,830, 2,843 |
| sysbench, after | 3,043, 3,143 | 3,102, 3,090 | 3,164, 3,142 |
| Order entry, before | 4,207, 4,112 | 4,217, 4,193 | 4,073, 4,077 |
| Order entry, after | 4,873, 4,975 | 4,504, 4,667 | 4,080, 4,502 |

The means rise by 8% and 11%. That is a faster warm-up: after some minutes the old version has read every row too. In one run on a busy machine, 0.5 and 0.3 misses remained in a transaction of
order entry and sysbench.

Rejected without building: reading the neighbours of each missed key, with a credit that hits renew. The cached fraction of a large table would then grow exponentially until
the cache is full of rows that nobody reads.
