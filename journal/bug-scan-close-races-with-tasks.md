# Closing a scan raced with its running tasks

**Found by.** A model that ran the scan tests under ThreadSanitizer, with DuckDB's own source instrumented too, and with several
threads for each worker. Without that, the tool cannot see DuckDB's synchronization, and its reports prove nothing.

**Effect.** Two of the workers reported a race on a hash table of DuckDB's transaction when a fragment was closed early. It could have
crashed a worker; no crash was seen.

**Cause.** `ClientContext::Destroy()` iterates over that table without its lock, and only then waits for the query's tasks. A task that
starts a sort looks up a function, which inserts into the table.

**Fix.** The connection calls `CancelTransaction()`, which waits for the tasks first.

**Test.** `QueryConnectionTest.ClosingLeavesTheTransactionAloneUntilTheTasksHaveEnded`.
