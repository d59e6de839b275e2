# After one failover, psycopg committed halves of its later pipelines

**Found** by a model tester of the clients. In 64 changes of the primary under load, two connections that fetched results within `pipeline()` stored one row of two in 839 transactions.

**Cause.** If the primary changed after the last result of an implicit transaction, the next one answered the Sync itself with `40001` or `08007`. psycopg 3.2 expects one result for a Sync and
gets two. It then takes each result for that of another request, raises `InternalError` in the middle of every pipeline, and its next Sync commits the first half. The driver does the same on
PostgreSQL after a deferred constraint fails there, but a failover closes that connection, so an application without such constraints never sees it.

**Fix.** That error is `FATAL`: `57P01`, or `08007` if the Sync may have reached the old primary.

**Cost.** Such a client connects again, and psycopg notices the closed connection only at its next request. A client that reads no result before it sends its Sync is not affected, unless the replies fill the server's buffer.

**Test.** `test_a_pipeline_that_loses_its_transaction_before_its_sync_closes_the_connection`. One row of `INTERRUPTIONS` expected the usable connection, and now expects a closed one.
