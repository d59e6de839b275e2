# A page server whose writes failed counted as healthy

**Found by.** A model tester of the core.

**Symptom.** With `EROFS` on one server, `status` stayed clean, and a load rebuilt its segment without end.

**Cause.** Failed checkpoints were only retried, and a failed write of a load's object was reported as a missing object.

**Fix.** While its checkpoints fail with an I/O error, a server is `recovering`, and the controller replaces its
replicas. It still serves reads. A load is told that the server is unavailable.

**Failed attempt.** A model tester found two gaps in the first version. A shard's last replica on such a server was never
copied, because the planner needed a complete one. And a failure of only the segments went unnoticed; any failed write
is now followed by a test write in their directory.

**Tests.** `LastReplicaIsCopiedFromAServerThatCannotWrite`, `test_a_page_server_that_cannot_write_is_replaced`,
`test_a_page_server_that_can_write_checkpoints_but_no_segments_is_replaced`.
