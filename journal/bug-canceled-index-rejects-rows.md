# A canceled unique index kept rejecting rows

Found by a model tester of transactions. While another transaction had run DDL, duplicates got `23505` from an index
that no catalog showed, and that transaction could get `40P01`.

**Cause.** A background task removes the pending index. It waited for the schema lock while it held a lock on the table.

**Fix.** The failure marks the index as abandoned in memory, before the client learns of it, and writers skip such an
index. A failover drops it anyway. The task takes no table lock. Loads into the table are still refused, with a
retryable error, until the task has had the schema lock.

**Test.** `test_canceled_unique_index_accepts_duplicates_while_schema_is_locked`.
