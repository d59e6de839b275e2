# Clients that did not read took a scan worker far beyond its budget

**Found** by a model tester of the clients. 200 clients that read nothing of a large result took a worker with a budget of 320 MiB to 595 MiB, and 1,000 took it to 1,022.

**Cause.** heaptrack showed 236 MiB of encoded rows beside 195 MiB of output buffers at 500 such clients. Each session kept the 256 KiB that it had already copied to its output, and the next 256 KiB, which it fetches
while it sends. Neither had a charge, and both outlasted the abort of its query.

**Fix.** The copy is freed before the write. After 200 ms without progress, the fetch counts as session memory with the size of the previous one, up to 1 MiB.

**Result.** With 1,500 such clients, one run each, the worker's highest sampled size was 550 MiB instead of 991. That is within the further 256 MiB that the manual allows a scan worker.

**Cost.** With the default budget, the worker starts to close such connections at about 520 of them instead of 870. In both cases it had aborted all but a few of their queries long before.

**Test.** `test_paused_readers_share_the_session_memory`.
