# A deposed primary answered from its old catalog

**Found** by a model tester of the core. A firewall reset the primary's connections, so a standby took over within the old lease. The old primary then said that a new table did not exist, and acknowledged a `NOTIFY` that nobody got.

**Cause.** Only the start of a snapshot requested a [read confirmation](read-confirmation.md). Errors of planning, `NOTIFY`, `LISTEN`, `LOCK` and `SET ROLE` take no snapshot.

**Fix.** Each error, each statement without a plan that the session does not handle by itself, and each change of the role requests one. Requesting it for every transaction would have added a round trip to `BEGIN` and `SET`, whose replies show nothing.
A successful Parse or Describe is still answered under the lease; its execution is confirmed.

**Cost.** One round trip to the log nodes for those replies. Statements with a plan that succeed pay nothing.

**Test.** `test_reply_without_a_snapshot_waits_for_the_log_nodes`, which pauses the log nodes. The tester's script with the firewall passes too.
