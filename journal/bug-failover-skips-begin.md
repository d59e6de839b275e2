# A failover made a pipeline's `BEGIN` fail, and its statements committed one by one

**Found by** a model tester of the gateway.

**How it showed.** A client bound `BEGIN`, flushed, and sent the rest of its transaction after a switchover. The first request got `40001`, and the
`INSERT` of the next one committed by itself.

**Cause.** A request that has had replies cannot continue on another primary, so its next message fails and the others are skipped. A client need not
expect that of `BEGIN`. The same happened to a `BEGIN` that followed an answered statement of its request.

**Fix.** The connection is closed if such a request has a bound `BEGIN`, or parses, binds or sends one before its Sync. Entering an aborted block
would keep the connection, but needs the names of all skipped statements and portals, and no tested driver sends such requests.

**Test.** `test_later_requests_do_not_commit_after_a_failover_within_the_request_of_begin`.
