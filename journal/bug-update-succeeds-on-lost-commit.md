# An UPDATE succeeded because of a commit that was not durable

**Found** in the project's own documents, which stated it as a limit. With the log's syncs stalled,
`UPDATE ... SET value = 1 / (parent_id - 1) WHERE id = 1` replied at once, although it fails on the durable row.

**Cause.** Such a reply waits only for the commit that inserted the row, [to keep hot rows fast](hot-rows.md). But the
absence of an error says something about the row's values.

**Fix.** After the update, its assignments are also tried on every earlier version back to the newest durable one. The reply
waits if one of them fails, if there are more than 16, if one is no longer in memory, or if the transaction has written the
row before. Waiting whenever an assignment can fail was rejected: `n = n + 1` can, so every counter would be limited to one
update per log sync.

**A first attempt** took the earlier versions only from the recent commits. The durable one has usually been dropped from
those, so the simulator's `EarlyReplyTest` failed. Each such update now retains the row that it replaces.

**Cost.** A recent commit holds up to 32 KiB of replaced rows. An update of a row whose newest version is not durable builds up to
16 more rows, so interactive clients can update one row about 17 times for each log sync.

**Test.** `test_reply_waits_for_the_commit_that_an_update_has_read[absent_error]`.
