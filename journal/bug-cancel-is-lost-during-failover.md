# A cancel request was lost while its session waited for a primary

**Found** by a model tester of the clients. A `DELETE` was sent and canceled while no primary served. It ran and committed after the takeover.

**Cause.** The gateway only forwarded the request to the last primary that it knew.

**Fix.** The gateway also records how much input the session had sent by then, and the next primary fails the first statement before that offset with `57014`. Statements that affect only the session or end a block still run,
so that the transaction status is the one that the client expects.

**Limits.** The error arrives only once a primary serves. A request through another gateway, or during the few milliseconds of the resumption itself, still has no effect.

**Cost.** Each cancel request visits all sessions of its gateway.

**Test.** `test_a_cancel_request_reaches_a_statement_that_waits_for_a_primary`.
