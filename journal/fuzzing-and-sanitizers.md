# Fuzzing and sanitizers

The problem: coroutines make lifetime bugs easy, four roles are multi-threaded, and every decoder sits behind a
checksum, so random damage tests only the checksum. All runs below shared a 32-core machine with a load average of 55
to 160, so their durations say little.

## Libraries without instrumentation

| Attempt | Result |
| --- | --- |
| `-U__SANITIZE_ADDRESS__`, so that Abseil's headers neither poison slots nor change their layout | Failed, and cost a whole build: GCC 14 also has `__has_feature`, which cannot be undefined under `-Werror`. The primary crashed in a hash table iterator. |
| `NDEBUG_SANITIZER` and `allow_user_poisoning=0` | Chosen. |
| TSan with 4 DuckDB threads | 16 reports in one small booking night, all in the scan worker. Those that I read are hand-offs through DuckDB's lock-free task queue, whose atomics TSan cannot see. |
| `called_from_lib:libduckdb.so` | Every scan worker reported an unlock of an unlocked mutex, probably because DuckDB unlocks in a tail call. |
| `race:libduckdb.so` | Not tried: it would also hide races in our callbacks. |
| Scan workers with `thread_count=1`, and no suppression | Chosen. No report. The parallel part of a scan inside DuckDB stays unchecked. |

UBSan's null checks remain off for all files, since Abseil's tables are in common headers; I did not try to narrow that.

Under TSan `sidedb load` ignored SIGINT: TSan defers a handler until its thread calls into libc, and the main thread
was in an untimed futex wait. `run_synchronously()` now wakes every 100 ms.

## The mutator

Coverage-guided fuzzing (libFuzzer) was only reasoned about: it needs Clang and a stored corpus, and a failure does not
replay from a seed. Instead one seeded mutator walks the same C++ types as the serializer, so each mutation of a
message or footer is well-formed and reaches the code behind the parser.

Random RPC requests would name no existing load, shard or LSN. The test therefore records a simulated cluster's own
traffic and sends variations of it while the loads are still open. Three of four seeds leave out votes, appends and
heartbeats, because I expect a forged term to stop the log and so shield the other roles; I did not measure that.

The SQL fuzzer is in Python, against real processes, because the scan endpoint does not run in the simulator.

## Findings

| Found by | Defect |
| --- | --- |
| Catalog fuzzer | Signed overflow in `RecordTime`. |
| Segment fuzzer | A column size in a valid footer made a scan reserve 35 TB. A cell kind outside a chunk's mask decoded as a kind that the mask denied. |
| RPC fuzzer | A table whose key names a missing column aborted a loader. Reading that code showed a null table too. |
| Log file fuzzer | An entry with a valid checksum and a wrong boundary made the record scanner read past it. |
| ASan in the simulator | The test's load driver was destroyed before its coroutines. |
| Cluster tests under ASan | `status` once showed a shard as under-replicated after a publish. The likely cause, a split or move between its two reads, is fixed; I did not reproduce it. |
| Limit tests | On the scan endpoint, 70,000 columns or a 4 GB value wrapped a protocol field. A scan of 70 values of 16 MiB ran out of memory, because a chunk copied up to 2,048 of them. |

I expected use-after-free in coroutines and races in the primary. Neither sanitizer reported one in the product.

Not fixed:

- With one thread and 100 MB, DuckDB fails a `DISTINCT` over 10 million rows with 53200 instead of spilling. With the
  default 256 MiB it succeeds.
- Under TSan, the primary lost its 1 s lease in the test of 16 MiB values, which therefore uses 5 s under TSan.

A second review checked the three concessions to TSan:

| Concession | Verdict |
| --- | --- |
| The 5 s lease | Weaker than needed: it applied to every build, so nothing checked that 16 MiB values keep the default lease. It now applies only under TSan. With 1 s the release build passed 5 of 5 runs, at a load average of about 50 on 32 cores. |
| The deselected spill test | Sound. With one thread it fails in the release build too, with the error above and no wrong answer. The release and ASan builds still run it. |
| One thread per scan worker | Sound for the other builds, which it does not affect. It leaves a gap: no race detector sees our scan callbacks run in parallel. The review did not repeat the TSan runs. |

## Runs

The suites ran as their own commands, not through `make test`, and with the bulk threads of the test clusters raised to
normal priority, without which they hardly advanced on that machine.

| Commit | Sanitizer | Run | Result |
| --- | --- | --- | --- |
| About c1073de | ASan, UBSan | All 568 Python tests | No report; 2 failures, the `status` defect and a test's race with SIGSTOP |
| About 96d3e89 | ASan, UBSan | 517 C++ tests, with 12 cluster seeds. The storage and log simulation suites were stopped after 93 and 124 tests | No report |
| About 96d3e89 | ASan, UBSan | Fuzz seeds: storage 340, catalog 80, CSV 106, RPC about 115, log files about 40 | The log file and load driver defects |
| About c1073de | None | SQL fuzz seeds: 40 on the primary, 18 of statements on the scan endpoint | Nothing |
| About c1073de | TSan | 408 Python tests, without most of `tests/sql` | 5 failures: SIGINT (3), the spill and the lease. Reports only in DuckDB, from the README test, which keeps the default `thread_count` |
| d757c1f and the SIGINT fix | TSan | A booking night of 40,000 rows; 62 tests of pgbench, loads, sessions, large values and random faults | No report, no failure |
| d757c1f and the SIGINT fix | ASan, UBSan | 4 seeds of each C++ fuzz test; 203 SQL and scan tests | No report, no failure |
| 6f7180b | ASan, UBSan | `runtime_test` (26), `page_server_test` (53), `scan_test` (18), `primary_test` without its model test in the simulator (56), and 104 of the 106 of `storage_test`, which was stopped after 280 s | No report, no failure |
| 6f7180b | ASan, UBSan | 365 Python tests: the five `test_scan_*` files, index sweep, standby cache, load, gateway, pgbench, SQL scripts, concurrent sessions, node failures and random faults | No report, no failure |
| 6f7180b | TSan | `runtime_test` (26), `allocator_test` (2), and `primary_test` without that model test (56) | No report, no failure |

Sanitizer builds use their own allocator, so only `allocator_test` reaches the buffer pool there.
The seed that found the log file defect no longer replays, because the
simulated workload has changed, so that fix is checked only by reading.

## After detached statements, TLS and the new publish

The load average was 70 to 240 on 32 cores, and bulk threads kept their idle priority, so tests with loads hardly
advanced and the long runs were stopped. Source files were compiled in groups of up to 8. Every run on 995e175 included the
fix of the hang below.

| Commit | Sanitizer | Run | Result |
| --- | --- | --- | --- |
| 995e175 | ASan, UBSan | 1,283 of 1,484 Python tests passed before the stop; most of `tests/faults` remained | No report; 7 failures, below |
| 995e175 | ASan, UBSan | All 476 C++ tests other than the seeded ones, `runtime_test` and `pgwire_test`; 281 of the 590 seeded ones, in random order | No report, no failure |
| 995e175 | ASan, UBSan | Fuzz seeds 5001 to 5020: catalog, CSV, segments, scan batches and RPC; 17 of them for log files | A defect of the batch mutator |
| 995e175 | ASan, UBSan | 91 Python tests in a second run: SQL fuzz seeds 5001 and 5002, scripts, schemas, views, privileges, random queries, drivers, released formats and the open-file limit | No report, no failure |
| 995e175 | TSan | 388 Python tests: statement isolation, limits, concurrent sessions and constraints, cursors, COPY, logins, roles, large commits, DDL on large tables, load modes and constraints | The OpenSSL report; 4 failures, below |
| 995e175 | TSan | The 5 tests of the open-file limit | No report, no failure |
| 995e175 | TSan | `python -m faults --seed 7 --duration 40`: 32 faults, 3,389 commits, 10 publishes | No report, no violation |
| 995e175 and the timeout fix | TSan | 244 Python tests of sessions, with a monitor changed to detach every section that it sees, sampling after sleeps of 1 µs | No report; the same 2 cases waited for counted memory |
| fd08321 and the timeout and resolver fixes | Both | `make sanitizer-test`: 138 C++ and 552 Python tests | No report, no failure |

No sanitizer has run later commits, among them the time slices of the scan worker's session loop.

The three defects of the product came from reading the code around detached sections. The existing tests showed none.

| Defect | Evidence |
| --- | --- |
| A COPY hung once in about 120 runs. A lost wake-up in the hand-over of a loop was the wrong guess. The check for a lost client had read the last message and begun another read, which the session then awaited. | Release 0.1.0 hangs too, on a query that is pipelined 100 ms into `pg_sleep(1)`. |
| `set_config()` in a detached section wrote the timeouts that the connection's timer reads. | TSan reports it in a new test. A first version with 2,000 calls in one expression gave no report; the one with 20 does. |
| The resolver thread was `thread_local`, so each new thread of a loop could leave one behind. | A new test counted 2 before the fix. |

| Other result | Decision |
| --- | --- |
| TSan reported `ossl_ht_get` once, between two first handshakes. It is OpenSSL's lock-free table, whose atomics TSan cannot see. | Suppressed by that function's name. The report is too rare to show that the suppression matches. |
| The batch mutator overran its buffer on a chunk of size 0 (seed 5013). | Fixed in the test. |
| Two cases of detached statements waited for memory that only SideDB's allocator counts. | They wait for an advisory lock, in every build. |
| A statement with 30 large arguments is not refused without that allocator. | Skipped under sanitizers. |
| 200 nested `WITH` queries reach the stack depth limit under ASan. | Skipped under sanitizers. A 32 MiB stack was worse: a deeper statement passed the limit and overflowed the stack while its coroutines returned, probably because instrumented symmetric transfer is no tail call. |

Not fixed, each seen once:

- A client that sent a 129 MiB message saw its connection close without the error. Probably the server read nothing in one
  200 ms interval, after which it stops discarding the message.
- `node remove` was refused after a successful `node drain`, because the page server held 512 KiB of an open load.
- The test of a paused load with a successor timed out after 120 s. Under TSan, 2,000 queued scans exceeded
  `scan_queue_timeout_ms`.

## The job in CI

One source file took 19.6 s of CPU with ASan and UBSan at `-O1`, 18.3 s at `-Og` and 20.6 s at `-O0`, against 15.2 s in the
release build. So a lower level saves nothing, and each instrumented executable costs more than the release one. CI builds
only one, and TSan gets `runtime_test`, which has the loop hand-over. The build runs at idle priority beside `make test`. The
tests run afterwards, so that the two suites cannot delay each other. With 2 workers at a load average above 120 they took
5.5 minutes; their time on an idle machine is not measured. A planted heap overflow in `create_savepoint()` fails the job.

## Full runs on commit b58e327

| Run | Result |
| --- | --- |
| C++ tests under TSan | 745 of 745 passed. |
| Distributed scans under TSan, with an instrumented DuckDB and several threads | 358 passed, and one reached its statement timeout. One real race, at the close of a scan, is fixed. The reports in `ResultEncoder` come from the uninstrumented `absl::Notification`. A second batch did not finish. |
| Cluster tests under ASan and UBSan, on an overloaded machine and with SIGINT ignored | Stopped at about 93%, with about 10 failures whose output was lost before it was read. An earlier search of the nodes' logs found no report. |
| C++ tests under ASan and UBSan | Stopped after about 240 of 1,344, without a failure. |

All cluster tests then ran under ASan and UBSan on commit 6b6159a: 2,444 passed and 17 failed. Sixteen of those preload a library, which
ASan's check of the library order refused; they pass without that check. The other one reaches the planning limit of 10 s.
