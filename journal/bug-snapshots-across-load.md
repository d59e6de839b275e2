# Volume snapshots across a load restored an unreadable table

**Found.** By a model tester. It copied the page servers' directories, loaded one row, copied those of the log nodes, and restored all six.

**Cause.** The log has the publish but not its files. Every replica of the table became incomplete and waited for a peer. `accept-data-loss`
looked only for servers that are ahead of the log, so it reported that nothing had to change.

**Fix.** The command now ends with a search for shards without a complete replica. With `--force` it returns the cluster to the LSN before the
first record that such a shard lacks. That took four parts:

- A replica stores the first publish that it could not adopt. It keeps its runs, so it is exact for every earlier position. For one shard the
  best replica counts, and for the cluster the worst shard. The search repeats at the position that it finds: the table that a second
  `replace-table` has dropped may be lost too.
- While no peer offers a copy, the server holds a read lease on that position on all page servers. Otherwise the other tables lose its
  versions 15 s after the restore, before any operator has reacted.
- A large load splits and moves shards before its publish. A server that replays such a move removed its replica, and the new holder, which
  replays at its own pace, found no source. A replica that is removed during a replay is now kept as those of dropped maps are, under flagged ids.
- The log starts anew at the target, with a page server's catalog, after all servers have flushed. One log node writes that checkpoint and
  restarts. The others already discard a log that contradicts a later term. They withhold their votes until then, because a standby would
  otherwise win an election on the old log within 0.1 s.

| Option, none of them built | Why not |
| --- | --- |
| Discard only the load | Later transactions may have read its rows, so the result is no position of the history |
| Append a term at the publish, as for an uncommitted tail | The log may be truncated beyond it by then, and an entry cannot be cut between two of its records |
| A server stops applying the log at a publish that it lacks | After an ordinary outage it would wait for a peer with all its shards, and the servers of other tables would go on anyway |
| Discard without `--force` | The log is healthy and the other tables take commits. A command that used to change nothing must not drop those unasked |
| Fall back to inexact replicas | It would damage intact tables to repair one |

**Wrong guesses.** The test that had been expected to fail still did, for a second reason. The log was truncated 3 s after the page server's snapshot,
so a row was in neither. Truncation followed the last flush at once, and no order of snapshots was safe from that but the log first. It now lags by 15 s or
four files, which costs up to 256 MiB on each log disk. The lag was first in the log nodes, where it broke eight tests of the log's own simulation. It is
the primary's policy.

The command first returned as soon as the page servers were rewound. The primary and the standby were still restarting, so the next
connection was refused. It now waits for a primary.

**Limits.** The lease must arrive within `read_lease_ms` plus `minimum_history_ms` of the other servers' start. A shard whose snapshots are all more than
`minimum_history_ms` later than the publish may lack the versions. The command refuses in both cases. Servers that are older than the log's start are only named.

**Tests.** `tests/faults/test_volume_snapshots.py`: each mode with two missing loads, after the log was truncated and the history had time to expire; a load
that one replica has; splits and moves on five servers; a drain.
