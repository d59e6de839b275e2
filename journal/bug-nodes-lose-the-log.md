# Nodes never found the log after its members were replaced

**Found.** By a model tester of the core.

- log-3 was down while both peers were replaced. After a restart of the whole cluster, with intact disks and a current file, it
  waited for the removed nodes, and the new ones waited for it.
- An emptied log node with the original file never recovered, and a restarted primary then never found the log.
- A page server, a scan worker and a standby were paused during three replacements. Scans failed and no standby could take over,
  while `status --check` passed.

**Cause.** A configuration spread only in the responses of known members, and in the reports of candidates, which need an active
majority.

**Fix.** Log nodes announce the members, and every node stores them; see [log-discovery.md](log-discovery.md). `status` asks each
node whether it has reached a majority of the log nodes in the last 3 s, and otherwise shows it as `disconnected`.

**Cost.** After the first change of the members: two small requests a second between each pair of log nodes, and to each node that
is down. A new file, `known-log-nodes`, which an earlier release ignores.

**Tests.** `tests/faults/test_log_discovery.py`.

**Replaced test.** `test_the_command_refuses_if_a_log_node_that_the_file_lacks_has_a_longer_log` expected a refusal while the unknown
log-4 ran beside an empty member. log-4 now tells that member, so the command finds the whole log. The test now gets its refusal while
log-4's peers are down, and then requires the same rows without a current file.
