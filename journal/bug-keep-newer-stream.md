# keep-newer overwrote the commits during a stream

Found by a model tester of loads.
Rows that were updated or deleted while a pipe or a scan `COPY` was still sending got the extract's older values back.

**Cause.** The default of `--since` was the position of the `BeginLoad` record, which follows the spooling of all streams.

**Fix.** The driver reads the end of the log before it reads any input, and passes that as the extract position. This also covers
the time in which a load lists files or waits for its label. It costs one request to the log nodes.

The model of the cluster simulation had the old default built in, and now takes the position from the record. It then found a
gap in the first version of this fix: a table that was dropped and created again before `BeginLoad` got its deleted rows
back. DDL on a table after the extract position now aborts the load.

A related suspicion was that `keep-newer` overwrites another `keep-newer` load that was published after its `--since`.
It does so only if its own extract is the later one. That is the intended order, and `docs/loading.md` now states it.

**Test:** `test_keep_newer_keeps_the_commits_during_a_stream` in `tests/cluster/test_load_context.py`.
