# A failed pipeline undid CREATE INDEX CONCURRENTLY

Found by a model tester of the SQL fixes. The acknowledged index vanished when a later statement of its pipeline failed.
After it, or after a skipped `DROP INDEX CONCURRENTLY IF EXISTS`, the next such statement got `25001`.

**Cause.** They left their last transaction open until the Sync.

**Fix.** Both statements commit before they reply, also if they change nothing. PostgreSQL 17 keeps the index too, but as an
invalid one, and refuses a second concurrent build in the pipeline. Here the index is valid, and the second build runs.

**Test.** `test_concurrent_statements_commit_within_their_pipeline`, which also runs on PostgreSQL.
