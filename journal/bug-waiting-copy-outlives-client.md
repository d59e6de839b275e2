# A waiting `COPY` kept the locks of a killed client

**Found** by a model tester of the known issues. `psql` was killed while its `COPY` waited for a row lock, and its advisory lock stayed for as long as the wait.

**Cause.** The server stops reading after 256 KiB, so the end of the stream stays queued on the client's machine. Only a write makes that machine reset the connection, and
[lib/pq refuses the usual probe during `COPY`](bug-parameter-status-during-copy.md).

**Fix.** A `COPY` that has consumed no input for 5 s probes with a notice, which every client accepts there. The gateway forwards it like the other probe.

**Rejected.** Keepalive probes: the kernel of the killed client answers them. Urgent data: a second unread byte moves the first into the stream. Reading on: it has no bound.

**Cost.** `psql` prints a notice for every 5 s of such a wait.

**Test.** `test_waiting_copy_ends_with_its_client`. `test_waiting_copy_sends_no_parameter_status` now ignores notices.
