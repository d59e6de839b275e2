# `COPY FROM` through lib/pq failed when its input backed up

**Found** by a model tester of clients. Go's lib/pq reported `unknown response during CopyIn: 'S'` if the `COPY` waited for a
lock, or was merely slower than its client. Release 0.2.0 did not have this bug.

**Cause.** The [test for a disconnected client](bug-pipelined-client-disconnect.md) sends `ParameterStatus`. PostgreSQL sends
none during a `COPY`, and lib/pq does not accept one there.

**Fix.** The connection is not tested from `CopyInResponse` to the end of the data. A notice would also test it, but psql prints each.

**Cost.** As in 0.2.0, a `COPY` that waits with more than 256 KiB of unread data notices a disconnect only after the wait.

**Test.** `test_waiting_copy_sends_no_parameter_status`. That cost was [removed later](bug-waiting-copy-outlives-client.md).
