# A page server whose writes failed counted as healthy

**Found by.** A model tester of the core.

**Symptom.** With `EROFS` on one server, `status` stayed clean, and a load rebuilt its segment without end.

**Cause.** Failed checkpoints were only retried, and a failed write of a load's object was reported as a missing object.

**Fix.** While its checkpoints fail with an I/O error, a server is `recovering`, and the controller replaces its
replicas. It still serves reads. A load is told that the server is unavailable.

**Tests.** `test_a_page_server_that_cannot_write_is_replaced`.
