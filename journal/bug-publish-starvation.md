# A load waited without end beside overlapping transactions

Found by the model that wrote the publish protocol.
If conflicting transactions of more than 8 ms always overlap, the load never published and never ended.

**Cause.** A load becomes visible at one position. With such transactions, one of them holds a conflicting lock at every position, so it
must wait for longer than 10 ms, fail, or undo the load for its row. [publish-protocol.md](publish-protocol.md) has the options.

**Fix.** The transactions still win, so this remains a known issue. The load now exits with 75 and names them, once its blockers have
been replaced by new ones at least three times and for two minutes. One long transaction does not end it. `publish_long_hold_ms`
lets it publish.

**Test:** `PublishTest.OnlyTransactionsThatKeepOverlappingEndTheAttempts`. In `tests/cluster/test_load_constraints.py`,
`test_load_is_published_beside_transactions_that_always_overlap` is expected to fail.
