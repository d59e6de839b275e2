# A later error in a pipeline undid DISCARD ALL

**Found** by a model tester of clients. If a pool sent its reset in one pipeline with the next user's statements, an error or a
`ROLLBACK` restored the previous user's role and settings.

**Cause.** The reset was part of the pipeline's implicit transaction.

**Fix.** As in PostgreSQL, `DISCARD ALL` commits at once, and fails with `25001` after another statement of its pipeline.

**Test.** `test_discard_all_is_a_transaction_of_its_own_in_a_pipeline`.
