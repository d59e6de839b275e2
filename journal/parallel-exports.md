# Encoding large results in parallel

Code: `src/duckdb_adapter/result_encoder.cc`, `ScanSession::execute_query()`.

An export of 2 million shipments as CSV (951 MB) took as many seconds as the scan worker took CPU seconds: one thread
decoded the columns, converted each value and formatted it, and then waited while the session's loop sent the bytes.

The roofline of one connection is its slowest single thread. The session's loop (a copy, TLS and the socket), the gateway
and `psql` each need 0.3 to 0.45 µs a row, so about 0.8 s for this table, against 3 to 5 µs a row for everything else.

| Option | Verdict |
| --- | --- |
| Encode inside the plan, as a last projection | A sorted result is streamed by few threads, and the formats of a cursor may change between two `FETCH`es. Reasoned only |
| A thread pool of its own | More threads than `thread_count`, and another budget. Reasoned only |
| Slices of 256 KiB as tasks of DuckDB's scheduler, which the caller also takes | Chosen. A busy scheduler delays nothing, and the tasks obey the bulk budget |

The encoder works ahead only within the row limit of the current `Execute` or `FETCH`. Its lookahead starts at one slice and
doubles up to 4 MiB, so a small result schedules no task and the first rows come as early as before.

Seconds with 8 threads, through the gateway with TLS into `psql`, on a shared machine with builds suspended, in three
alternating runs:

| | All 27 columns, CSV | Four columns, sorted |
| --- | --- | --- |
| One thread | 9.06, 9.11, 8.80 | 1.82, 1.95, 1.61 |
| Slices in parallel | 3.18, 3.72, 3.03 | 0.81, 0.68, 0.68 |
| And the next rows are fetched while these are sent | 2.37, 2.14, 1.94 | 0.63, 0.45, 0.46 |

The worker's CPU for all columns fell from 9.7-10.0 s to 7.9-9.2 s. `COPY` no longer searches numbers and dates for special
characters; that change was not measured alone.

What remains is the table scan. DuckDB resumes a streaming pipeline only when its reader asks for a chunk, and the reader's
thread then usually takes the task itself, so one thread decodes all columns. Waking the pipeline from outside needs a
private member of `StreamQueryResult`. With distribution, fragments decode instead; that was not measured.
