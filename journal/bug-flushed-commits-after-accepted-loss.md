# After the loss of a log majority, whole shards were lost

**Found.** By a model tester of the operator's tools, after the loss of two of three log nodes. Both replicas of a shard had
flushed the one commit that was to be given up. `accept-data-loss` advised emptying them. A first fix only improved that advice.

**Cause.** A page server could discard neither flushed versions nor catalog changes.

**Fix.** The command reads what each replica holds, and chooses one position for all shards:

- The log's end, if each shard has a replica with the history there. A server rewrites the runs that have later versions,
  joins the children of later splits, and revives dropped maps. Its other replicas become incomplete and are copied.
- Otherwise the latest position that all shards have flushed and still have the history of. The log starts anew there, with
  a page server's catalog. Running servers flush first.
- Otherwise it refuses, and `--force` keeps the most advanced replica of each shard.

The log begins a new term before any server is rewound. So a longer log cannot return to servers that have given up its
commits, and a repeated command finds the servers that remain, also those that were down. A checkpoint that moves the log
forward has that new term, because its position may lie inside an entry of a returning log.

That term also deposes a running primary. A model tester had found that one outlived the command if the only log node had been
restored, and brought the lost commits back.

A page server now collects no history while it has no contact with the log, and keeps the catalogs since its flushed position.

**Second attempt.** A model tester of the fix found that a server which had missed a restore passed for one that was ahead, so
the log moved forward into the abandoned history. Histories are now compared by their terms: a replica is exact only if its
server has the target's term, and the command refuses to choose between two groups of servers
(`test_an_accepted_loss_does_not_adopt_the_history_of_a_server_that_missed_a_restore`). `--force` also moved the log past absent
servers, which then gave up the only replicas of their shards. That is refused.

**Third attempt.** A model tester of the fault promises found two gaps. The refusal needed a responding server with the log's history;
an absent one now suffices. And a server with an earlier term and LSN passed for one that was merely behind, so the only current replica was
given up; its position must now be in the log (`test_a_server_that_missed_a_restore_long_ago_does_not_replace_the_current_replica`).

**Not possible.** A page server keeps 5 s of history and flushes every 15 to 30 s. If the surviving log is older and the page
servers have crashed too, no file may hold a consistent state. Keeping history since the cluster's oldest flush would
guarantee one, but would delay every merge, and stop them all while a server is down.

**Costs.** A log that moves forward lacks the labels in between. The command refuses if no replica of a shard responds.
Each page server asks the log nodes for their state twice a second.

**Tests.** `tests/faults/test_accepted_loss.py`, and `test_an_accepted_loss_rewinds_page_servers_that_have_flushed_the_commit`.

**Release 0.1.0.** A page server derives the end of a term from the size of the next term's first record, which was 8 bytes less in release 0.1.0. If
the lost commits begin with such a record, the command failed with "the log has no record that ends at LSN". A model tester found it with that
release's executable, which the tests do not have.
The command now takes the log's end of the term if the server's is 8 bytes lower (`RewindPlanTest`).

**Still open.** It still fails if the surviving log also has an uncommitted record of that term (`ExpectedFailureFindsThatEndBeforeAnUncommittedRecord`).
It now [names page servers that are older than the log's start](bug-snapshots-across-load.md).
