# An accepted loss started an empty cluster beside the only log

**Found.** By a model tester of the core. log-4 had replaced log-1, the cluster file still listed log-1 to log-3, and log-2 and
log-3 started with empty directories. `accept-data-loss` printed "The log continues from LSN 0". log-4, which had every commit,
then counted as the directory of another cluster, which the manual says to empty.

**Cause.** The accepted loss let a majority of empty log nodes agree on a new cluster id. The command ignored the page servers,
because they had an id and the log had none.

**Fix.** A log node applies an accepted loss only if it or a peer has a cluster id or a term. A check in the command alone would
not do: with a current file it sees log-4, while log nodes with an older file do not. The command refuses, also with `--force`,
if every responding log node is empty, or if the log is in format 1 and a page server has an id.

Taking the id from the page servers was the other option. It would rebuild a log from page servers alone, which nothing else
does, and discard the commits that only the absent log node has.

**Cost.** None. An empty log was of no use beside data, and a new cluster starts once all its log nodes run.

**Test.** `test_the_command_does_not_start_an_empty_log`.
