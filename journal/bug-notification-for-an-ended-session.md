# A notification for an ended session crashed the primary

**Found** by a model, in the code, while it looked for what may outlive a session's memory account. The test then ended the primary with `SIGSEGV` in each of three runs.

**Cause.** A session with temporary objects leaves its engine session behind, to drop them. That object still listened on its channels, and a notification called the connection, which had been freed.
The window was as long as the drop, which can wait for another session's DDL.

**Fix.** A session leaves its channels before it hands its engine session over.

**Test.** `test_notification_skips_a_session_that_is_dropping_its_temporary_tables`.
