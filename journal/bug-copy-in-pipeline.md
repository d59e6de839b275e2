# A scan COPY stayed published after its pipeline had failed

Found by a model tester of clients.
A client sent `COPY`, a failing query and Sync. The rows stayed, although PostgreSQL and the primary roll them back.

**Cause.** A load publishes before its statement returns. Transaction blocks were refused for that reason, but pipelines
were not.

**Fix.** At the end of the data, the session waits for the client's next request, and fails with `25001` unless that is Sync
or Flush. Flush asks for the statement's result, which is documented to mean that the load is published. So a later error
still does not undo a `COPY` that was flushed.

**Test:** `test_a_copy_is_published_only_at_the_end_of_its_pipeline` in `tests/cluster/test_load_context.py`.
