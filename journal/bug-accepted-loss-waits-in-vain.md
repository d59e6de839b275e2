# `accept-data-loss` waited 60 s for log nodes that never restarted

**Found** once, by `test_volume_snapshots.py` on a busy machine. The command ended with "the log nodes have not restarted at LSN", and the log nodes had logged nothing.

**Probable cause.** The command names the end of the log that it last saw, and the log node read its catalog there. An active log keeps growing, and its checkpoint can
pass that position. The node then answers with a retryable error, which the command cannot tell from the restart that it expects. This was read from the code and not
reproduced.

**Fix.** The node reads the catalog at its own last record boundary. Sending the request again was rejected, because a second node could then write a checkpoint of the
same term.

**Test.** None forces the race.
