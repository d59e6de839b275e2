# The baseline

Commit `757a95efa865`, tagged `baseline`, is the first on which the booking night ran at its full shape with every answer
checked. Later measurements alternate with it. It has idle CPU priority for bulk threads, and no other isolation.

## Method

One otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB and one disk. 12 page servers, 160 loaders, 40 scan
workers, 20 million rows, 30,000 transactions/s, 40 analysts and three refreshes:

    sidedb cluster up --dir DIR --page-servers 12 --loaders 160 --scan-workers 40 --set page_server.cache_bytes=75000000
    sidedb bench booking-night --cluster DIR/cluster.toml --table-rows 20000000 --json

There were three runs. The first was ended by a timeout of 420 s in its second idle period, and has no figures.

## Figures

| | Run 2 | Run 3 |
| --- | --- | --- |
| Wrong answers, failed transactions, failed queries | 0, 0, 0 | 0, 0, 0 |
| Transactions/s | 29,984 | 29,989 |
| Transaction p99, idle and loaded, ms | 5.74, 267 | 5.32, 218 |
| **Ratio** | **46.5** | **41.1** |
| Commit p99, idle and loaded, ms | 3.65, 11.5 | 3.46, 11.5 |
| Ratio | 3.16 | 3.33 |
| p99 of the worst 10 s, ms | 362 | 408 |
| p99 of the second around each publish, ms | 152, 142, 9.6 | 231, 45, 16 |
| Initial load, rows/s | 2,200,000 | 2,080,000 |
| Refresh, rows/s | 153,000 | 175,000 |
| Scans, rows/s | 9,200,000 | 10,500,000 |
| Completed queries; the slowest, s | 127; 202 | 140; 166 |
| Loaded period, s | 276 | 267 |
| Stored bytes per row, before and after | 99.5, 125.5 | 99.5, 125.0 |

Page caches held 22.6% of the data, and 36-50% of the transactions read from a page server. Idle, the primary used 5.8
cores, the log nodes 2.5 and the page servers 6.9. Loaded, the page servers used 9.1 cores and read 1.2 GB/s from the
disk, while loaders used 0.4 cores and scan workers 0.75.

`bench/measure_recovery.py` gave, in two runs: failover in 1.07 and 1.08 s; no failed transaction and at most 38 ms after a
log node's or page server's death, pause or return; a killed load collected in 9.3 and 9.5 s.

## What it showed

The disk was the limit, not the CPU. Forty scans each read the table for themselves, which delayed the transactions' own
reads and starved the loaders. `shared-scans.md`, `transaction-path.md` and `isolation.md` start from here.
