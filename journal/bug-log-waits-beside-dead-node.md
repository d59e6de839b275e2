# The log waits although a majority is intact (not fixed)

**Found.** By a model tester of the documented exceptions. log-3 is down. log-2 and the primary restart with intact disks, and log-1 keeps running.
Nothing commits until log-3 returns, or an operator runs `accept-data-loss`, which loses nothing here.

**Why no fix keeps the safety against a rolled-back disk.** Compare that run with this one:

1. log-1 is cut off. The primary commits with log-2 and log-3, as it must after the failure of one node.
2. log-3 dies. The primary and log-2 restart, and log-2 has its directory from before step 1. The partition ends.

In both runs, log-1 has seen the same messages, log-2 has the same files, and the new primary remembers nothing. Page servers may not have read the
commits yet. So the nodes act alike in both, and going on loses acknowledged commits in the second.

| Option, all reasoned about | Why not |
| --- | --- |
| Keep the last synced position in `/dev/shm`, with the boot id, as the tester suggested | It shows what the last process on this machine did, not that none has run elsewhere. Let log-2 move to a new machine during step 1, and return to the old one in step 2, as after an abandoned migration. The old directory and the old memory agree, and the commits are lost. It would not help after a reboot or in a new container either |
| The same, but a start without that record needs all peers | Safe. But a log node could no longer reboot while another is down, which works today and is more common |
| The same, but only on another machine | A clone has the same machine id and a new boot id, like a reboot |
| While log-3 is away, the primary promises log-1 to commit nothing without it | Safe, and log-1 could then vouch for log-2. But if log-1 dies just as log-3 returns, two running, intact nodes must wait for it. That moves the outage to a run without any restart |

**Tests.** `LogProofTest.PeerThatHasKeptRunningDoesNotProveASnapshot` is the second run.
`test_a_log_node_restarts_beside_a_dead_one_together_with_the_primary` is the first, as an expected failure.
