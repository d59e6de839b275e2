# `status` reported a missing replica just after a page server was added

**Found.** By CI, once, in the test that replaces every page server. The cause was inferred from the code. The test first tolerated one such count, which only hid the bug.

**Cause.** `status` polls the nodes, and then reads the placement. If a shard moved in between to a server that had not been a member, or had not yet run, that replica
did not count. The count was repeated after a change of the placement, but with the old list of servers.

**Fix.** The whole poll is repeated, at most twice, if the count is not zero and the placement is newer than the poll. Nodes that timed out are not asked again.

**Test.** `test_every_page_server_and_loader_is_replaced_during_transactions_loads_and_scans` again requires a count of zero from every status. It shows the bug only rarely.
