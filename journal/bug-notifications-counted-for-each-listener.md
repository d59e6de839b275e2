# One commit closed all listeners, or stalled an event loop

**Found.** By a model tester of limits. A commit with 6.6 MB of notifications closed all of 300 listeners, although they read. One with 200,000 notifications for 2,000 listeners kept its event loop for 4 to 7 s.

**Cause.** Each notification was appended to each listener's backlog, under one mutex, and counted there. So the total passed 1 GiB although the memory was shared.

**Fix.** A commit's notifications are one batch. A backlog refers to batches, and the total counts each once. An idle listener sends 64 KiB at a time, because otherwise the
output buffers would hold the copies instead. Before a ReadyForQuery it still sends all, as PostgreSQL does.

**Cost.** A batch counts whole against a listener's 64 MiB, also with channels of others.

**Tests.** `test_listener_receives_a_large_transaction_beside_many_listeners` and `test_idle_listener_receives_its_channels_of_large_commits_in_order`.
