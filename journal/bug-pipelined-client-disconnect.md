# A client with a long pipeline kept its locks after it disconnected

**Found** by a model tester of resource limits.

**Cause.** Only a read noticed a disconnect, and reading ahead stops at 256 KiB. The end of the stream is queued behind
the unread input, so polling the socket would not show it either.

**Fix.** The connection reads ahead without pauses. Beyond that bound it writes a `ParameterStatus` message every 200
ms, which a closed socket answers with a reset.

**Test.** `test_waiting_statement_with_a_long_pipeline_ends_only_with_its_client`.
