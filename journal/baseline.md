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

## Loads and scans against it

Three alternating runs of `bench/measure_loads.py` and `bench/measure_scans.py`, with the set-ups of `docs/benchmarks.md`. To
save time the baseline ran one refresh instead of ten, 100 small loads instead of 1,000, and no concurrent scans; on 300,000
rows its 40 wide scans read 40.0 times the bytes of one. A timeout ended its first scan run at 50 million rows, which also
had to load DuckDB's file.

| 50 million rows, 32 cores | Baseline | Commit `bc829af47b64` |
| --- | --- | --- |
| Initial load, µs of CPU a row | 11.4, 11.0, 12.1 | 6.9, 7.1, 6.9 |
| Refresh, µs of CPU a row | 10.2, 10.6, 11.1 | 6.5, 7.0, 6.5 |
| Refresh, million rows/s | 2.00, 1.90, 1.79 | 2.76, 2.41, 2.64 |
| Refresh, disk bytes read a row | 274, 275, 292 | 28, 35, 34 |
| Compaction of one refresh, µs per refreshed row | 31.2, 31.2, 30.3 | 12.5, 14.7, 11.9 |
| The six queries, warm, ns a row | 57.0, 55.5 | 20.4, 20.9, 22.8 |
| Cold | 104.5, 105.4 | 55.0, 57.3, 60.9 |
| Warm after a refresh | 70.4, 69.4 | 25.5, 28.1, 28.0 |

| 10 million rows, 6 cores of a busy machine | Baseline | Commit `bc829af47b64` |
| --- | --- | --- |
| Refresh, µs of CPU a row | 6.3, 8.0, 7.6 | 5.3, 4.9, 4.0 |
| A filter on `customer_id`, CPU ms | 1,355, 1,309, 1,267 | 146, 178, 130 |
| A sum over refreshed text keys, CPU ms | 97, 105, 118 | 21, 24, 11 |
| Export, µs of CPU a row | 6.7, 6.7, 5.8 | 5.2, 5.3, 3.8 |
| A load of 1,000 rows, ms: loads 91-100 of the baseline, 1-100 of the other | 97, 271, 107 | 136, 244, 127 |

Small loads became slower. Starting the executable takes about 20 ms longer (62 against 42, once, on the busy machine); the
rest is not explained. Nor was it profiled why a refresh costs 2 µs a row more with 160 loaders on 32 cores than with 6 on 6.
