# An UPDATE succeeded because of a commit that was not durable

**Found** in the project's own documents, which stated it as a limit. With the log's syncs stalled,
`UPDATE ... SET value = 1 / (parent_id - 1) WHERE id = 1` replied at once, although it fails on the durable row.

**Cause.** Such a reply waits only for the commit that inserted the row, [to keep hot rows fast](hot-rows.md). But the
absence of an error says something about the row's values.

**Fix.** After the update, its assignments are also tried on every earlier version back to the newest durable one. The reply
waits if one of them fails, if there are more than 16, if one is no longer in memory, or if the transaction has written the
row before. Waiting whenever an assignment can fail was rejected: `n = n + 1` can, so every counter would be limited to one
update per log sync.

**Cost.** None for a row whose newest version is durable. Otherwise up to 16 more rows are built, and the second of a burst
of updates may wait for a sync, because the durable version has left the primary's memory.

**Test.** `test_reply_waits_for_the_commit_that_an_update_has_read[absent_error]`.
