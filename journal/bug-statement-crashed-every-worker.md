# One statement crashed every scan worker in turn

**Found** by a model tester of SQL, together with [the sum that recursed](bug-sum-of-null-recursed.md). The primary started the offloaded statement again on each worker,
so one defect in one query ended them all. The coordinator of fragments and the driver of an export had the same loop.

**Cause.** A caller saw only a closed connection, which a crash, a kill, a restart and a network fault all produce.

**Fix.** A scan worker handles `SIGSEGV`, `SIGBUS`, `SIGILL`, `SIGFPE` and `SIGABRT`. The handler stops every thread but the one that answers status requests, and the process
ends by the same signal 3 s later. Meanwhile its status has the age of the crash. A caller counts a crash that followed the start of its request, and fails the statement with
`XX000` at the second worker.

| Option | Verdict |
| --- | --- |
| Count every connection that is lost during a request | Two kills or a rolling restart would fail a statement that the manual says starts again |
| A marker file, which the worker reports after its restart | Needs a supervisor, and the caller would have to wait for it |
| The handler writes to the callers' sockets | They may use TLS, and a frame may be half written |
| The handler only waits, and the other threads continue | A process with corrupt memory would go on returning rows and driving loads |
| The handler stops the other threads | Chosen. To the rest of the cluster it is a paused worker, which every caller already handles |

Only the last was built. Its first draft had a flag instead of the age. A statement that arrived during those 3 s would then have been blamed for two crashes that preceded it.

**Not distinguished.** The kernel's out-of-memory killer sends `SIGKILL`, which counts as an ordinary fault. So does a crash of the status thread.
A limit on kills would also fail a long statement during a rolling restart, so `test_statement_that_gets_each_of_its_workers_killed_leaves_one` is expected to fail.
DuckDB's own threads at first had no signal stack. They now get one at their first task, which has no test. The first fragments of a query start on all workers at once, so a defect that every row meets still ends them all. The primary does
not add the crashes that a coordinator has counted to its own. A statement that runs beside the guilty one on both workers fails too.

**Cost.** A crashed worker's clients lose their connections 3 s later, and so does its restart. Its callers go on after about 1 s instead of at once. A coordinator sends two status
requests a second to each worker whose fragment has run for 500 ms.

**Test.** `tests/cluster/test_worker_crashes.py` sends `SIGABRT` or `SIGKILL` to the workers of an offloaded and of a distributed statement. No test covers the export's use of the same wait.
An unusable stack was tried once, by setting a thread's stack pointer in a debugger: the worker reported the crash for 3 s and ended.
