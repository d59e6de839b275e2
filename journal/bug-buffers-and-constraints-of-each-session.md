# Constraints, message buffers and session listings grew with the connections

**Found** by a model, with 5,000 connections on a primary with the default budgets. Three of 16 workloads passed the cap of 1,500 MiB, and the other two causes were read in the code.

| Workload | Cause | Fix |
| --- | --- | --- |
| Each connection inserts into 40 tables with 15 checks | Each session kept its own bound checks, indexes and triggers of 64 tables, without a charge | The sessions of an event loop share them |
| Each sends and receives 120 KB at once | An output of up to 256 KiB had no charge, and stayed allocated. Accounts below 1 MiB could grow without limit while revoked ones waited for their write | Outputs above 32 KiB count, and both buffers are freed before a session waits for input. Small accounts have an overdraft limit of their own. Once an eighth of the pool is in use, large messages queue in their sockets |
| Each calls `pg_blocking_pids()` | Each call fetched its own list of all sessions | The callers of a loop share the first fetch that starts after their call, and the list counts as their memory |
| A shared prepared statement outlives the name that was charged for it | The bytes were returned, and nobody took them | An idle session takes them within a second |
| Many prepared statements with short names | Their table entries had no charge | They count |

**Wrong guesses.** Large messages first waited only while the pool was exceeded. All 5,000 passed that check before any had grown its buffer, so 4,129 failed, and the peak was 1,414 MiB. A message now reserves its declared size, up to 1 MiB.
The first overdraft limit for small accounts compared the total of all accounts. One statement that allocated far beyond the budget would then have failed unrelated small ones.

**Result** at 5,000 connections, one run each: 713 MiB, 790 MiB with 656 retryable errors, and 309 MiB.

**Left open** here, and [fixed later](bug-burst-of-large-reads.md). 5,000 queries with 2 MB of results each reach 1,321 MiB, and over 1,500 before this change. Each buffers its result until it is
known not to need offloading, so 425 of 500 fail with `53200`, as before. The memory beyond the charge was not profiled. The candidates are the scan's current batch, the spare capacity of a `RowBuffer` and
the heaps of 96 detached threads. A test that held 300 scans in the middle of a batch exceeded 64 MiB in only one of four runs, so the batch is not the whole cause. An `AdmissionTicket` for statements that have
buffered more than 64 KiB is untried. There is no test: a burst of 900 queries grew the primary by 70 to 99 MiB in five runs, which is too close to the limit of 64 for a strict expected failure.

**Cost.** A result or message above 32 KiB allocates its buffer again. A trigger's `WHEN` condition is planned again when sessions with different search paths or time zones alternate on one loop.
A listing can wait for the end of an earlier one.

**Tests.** `test_sessions_share_the_constraints_of_a_table`, `test_idle_sessions_keep_no_message_buffers`, `test_burst_of_session_listings_shares_its_results`,
`test_shared_statement_counts_after_its_first_name_is_closed` and `MemoryPoolTest.SmallAccountsDoNotGrowBeyondTheirOwnOverdraft`.
