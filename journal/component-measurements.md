# Measurements of single components

These figures were in the manual's pages, and are of earlier builds. Each section names the commit that recorded them.
[Benchmarks](../docs/benchmarks.md) has the current figures.

## Input formats of loads

Recorded in 594d559f.

`python bench/measure_load_formats.py DIRECTORY --rows 1000 1000000` loads `shipments` from the command's machine into a
default local cluster. These are medians of three runs, in memory, on a 32-core virtual machine at a load average of
about 70. So only the CPU times, which cover all roles, are comparable with each other. PostgreSQL 17 ran once.

| Input | CPU, 1,000 rows | CPU, 1 million rows | Elapsed | PostgreSQL, elapsed |
| --- | --- | --- | --- | --- |
| CSV, 452 MiB | 0.15 s | 5.5 s | 2.2 s | 14.0 s |
| Standard input | 0.14 s | 6.4 s | 3.9 s | |
| gzip | 0.14 s | 7.0 s | 3.9 s | |
| zstd | 0.13 s | 8.3 s | 6.3 s | |
| JSON Lines | 0.16 s | 7.4 s | 5.7 s | |
| Parquet | 0.25 s | 9.0 s | 8.3 s | |
| `update` of one column in a fifth of the rows | 0.14 s | 0.2 s | 0.3 s | 5.9 s |
| `delete` of a fifth | 0.11 s | 0.2 s | 0.1 s | 1.9 s |
| `replace-table` with four fifths | 0.12 s | 4.4 s | 1.4 s | 4.1 s |

They exclude background work. After that `update`, the page servers spent about 4 s of CPU on compaction, and for
about a second a scan took 0.2 to 0.4 s instead of 0.03 s; at the higher machine load, 1.9 s.

## COPY

Recorded in d2600a36.

`bench/measure_sessions.py PRIMARY_URL SCAN_URL POSTGRES_URL --rows 100 300000`, on one machine of 26 cores that builds kept
at a load average of 40, with data on tmpfs and PostgreSQL 17 without fsync. Medians of three, in milliseconds:

| Rows of 4 columns | Primary | Scan endpoint | PostgreSQL |
| --- | --- | --- | --- |
| `COPY FROM`, 100 | 2.7 | 15 | 0.7 |
| `COPY FROM`, 300,000 | 897 | 319 | 513 |
| `COPY TO`, 100 | 0.6 | 6.7 | 0.2 |
| `COPY TO`, 300,000 | 745 | 218 | 123 |

`PYTHONPATH=tests python bench/measure_copy_isolation.py DIRECTORY 1000000` copies a million rows of 100 bytes into the
primary beside single-row updates, and prints their latency during the `COPY` and its commit.
In one run, the primary's resident memory peaked at 890 MiB.

## Queries on the primary

Recorded in 798a9a01.

`python bench/measure_queries.py [ORDER_COUNT]` times prepared statements on loaded tables, in turn with PostgreSQL 17
without parallel workers. These are milliseconds of the best run, on a 32-core virtual machine whose other work kept all
cores busy, so long statements vary by a factor of two.

| Statement | 40,000 orders: PostgreSQL | Primary | 400,000: PostgreSQL | Primary |
| --- | --- | --- | --- | --- |
| One row and its parent | 0.067 | 0.030 | 0.031 | 0.029 |
| Three tables, 20 rows | 0.11 | 0.31 | 0.077 | 0.18 |
| Keyset page with a join | 0.16 | 0.15 | 0.070 | 0.097 |
| 50 keys by `ANY` | 0.088 | 0.10 | 0.055 | 0.065 |
| `LATERAL` top 3 of 50 | 0.13 | 0.49 | 0.20 | 0.59 |
| `NOT EXISTS` for 500 rows | 0.61 | 3.1 | 0.76 | 3.1 |
| Recursive tree | 0.98 | 4.9 | 7.8 | 53 |
| All orders: hash join | 12 | 24 | 182 | 464 |
| All orders: groups | 11 | 18 | 57 | 243 |
| All orders: window | 30 | 53 | 381 | 576 |
| All orders: top 10 | 3.0 | 18 | 25 | 409 |

Rows by key came from the primary's cache. Ranges were not cached then, so each cost a request to a page server.

## Schema changes

Recorded in d861a249.

`PYTHONPATH=tests python bench/measure_schema_changes.py DIRECTORY 5000 1000000`, in milliseconds, median of 3. Both
systems ran on tmpfs, SideDB with 2 threads per node, on a shared machine of 32 cores with a load average of 10 to 20.
Loaders run at idle priority, so on a saturated machine the first two statements took 4.3 s and 1.8 s for a million rows.

| | SideDB, 5,000 rows | PostgreSQL 17 | SideDB, 1 million | PostgreSQL 17 |
| --- | --- | --- | --- | --- |
| `ADD PRIMARY KEY` | 24 | 4 | 435 | 264 |
| `CREATE INDEX` | 17 | 3 | 545 | 428 |
| `CREATE UNIQUE INDEX` | 82 | 20 | 1,387 | 624 |
| `ADD CHECK` | 37 | 3 | 20 | 109 |
| `ADD FOREIGN KEY` | 52 | 5 | 198 | 388 |
| `ADD COLUMN` with a default | 1 | 1 | 1 | 1 |
| `ALTER TYPE` with a rewrite | 190 | 79 | 1,096 | 1,829 |
| `TRUNCATE` | 2 | 3 | 1 | 36 |
| `INSERT` of 10,000 rows | 102 | 54 | 104 | 95 |
| The same with a `CHECK` and a foreign key | 127 | 102 | 166 | 162 |
| The same with a `UNIQUE` as well | 283 | 167 | 369 | 345 |
| Cascading `DELETE` of 100 parents | 214 | 14 | 109 | 13 |

The small table has grown to 16,000 rows or more when its constraints are added.

## Values and the protocol

Recorded in b6cf32cb.

From `build/release/bin/protocol_benchmark`, on one core of a shared AMD EPYC virtual machine; the median of four runs.

| Operation | Time |
| --- | --- |
| Parsing a loaded `boolean`, `varchar(5)` or 53-byte `text` | 4–7 ns |
| Parsing a `bigint` | 9 ns |
| Parsing a `numeric(12,2)`, `date` or `uuid` | 18–21 ns |
| Parsing a `timestamptz` | 31 ns |
| Protocol work for a pipeline of six statements, without system calls | 2.1 µs |

## The storage format

Recorded in 784d8b81.

2 million rows from the middle of a 50-million-row `shipments` table. The counts do not depend on the machine. The
benchmark also prints CPU times.

    sidedb bench generate shipments 50000000 0 10 25 > shipments.csv
    make compile TARGETS=storage_benchmark
    build/release/bin/storage_benchmark shipments.csv OUTPUT_DIRECTORY

| Measure | Bytes |
| --- | --- |
| Stored per row and replica | 90.1 in row blocks, 20.9 in column copies, and 6.3 for its index entry |
| Read for a row that is not cached | 4,055 on average |
| Read per row by cold scans of the analyst queries 1 to 4 | 7.4, 7.2, 5.6 and 3.3 |
| The same for query 5, two of whose text columns have no copy | 89.5 |

## Backup and restore

Recorded in 3ebea42f.

`python bench/measure_backup.py DIR --rows 5000000 --loaders 6` uses the booking night's table and a directory. These figures are from one run on
a shared 32-core machine, without bookings.

| Work | CPU per row, on all nodes | Archive per row |
| --- | --- | --- |
| The first copy of a table | 4.9 µs | 148 B |
| The copy of a load | 7.2 µs | 148 B |
| A restore | 8.0 µs | |

## PostgreSQL's regression SQL

Recorded in 3b275361.

The 227 files of PostgreSQL 17.10, on a 32-core machine with a load average of about 35:

| Verdict | Primary | Scan endpoint |
| --- | --- | --- |
| `equal` | 18,886 | 6,238 |
| `same_error` | 11,291 | 6,121 |
| `refused` | 15,480 | 5,885 |
| `unspecified` | 216 | 209 |
| `documented` | 30 | 25 |
| `different_error` | 145 | 42 |
| `other_error` | 9 | 2 |
| `internal_error`, `wrong` | 0 | 0 |

Each `other_error` is a statement past the key size limit, past `memory_bytes`, or past the comparison's timeout of 5 s.
