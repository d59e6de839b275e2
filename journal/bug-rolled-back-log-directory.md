# A rolled-back log directory lost acknowledged commits

**Found.** By a model tester of the log. Two of three log nodes acknowledged 20 commits, and one of them was then
restored in place from an earlier backup. It formed a majority with the third node, and the commits were gone. A volume
snapshot did the same.

**Cause.** A node trusted its own files if their attributes were unchanged. No file can prove that it is the newest.

**Fix.** The attributes are no longer used. A restarted node needs both peers (three, with five nodes), or a proof from
the memory of running processes. Only a primary or standby obtains votes and creates entries. So each reports the
highest term that it can have won, and the primary the end of its log. A report repeats a random token of the log node's
process, which shows that it was made after the restart. The node is current once all candidates have reported, none has
a later term than the primary, and it has the primary's whole log. A restarted candidate reports only after a majority
of active log nodes has told it their terms. The same proof settles a torn last write, which used to need an operator
while another log node was gone, and a write that vanishes just before a power loss is now one more rollback.

**Second attempt.** A model tester of the fault promises stopped the log without stopping a candidate. With one log node dead and
another restarted, a deposed primary restarted itself before it had reported, and could then not learn its term from a majority. It now
keeps reporting, without a lease, until a majority is active (`DeposedPrimaryReportsToARestartedNodeBeforeItsOwnRestart`).

A model tester of that fix found that such a primary never restarted if it reached only one log node, and that its read lease then kept all
history. Three leases of another primary on that node now prove the majority too
(`DeposedPrimaryRestartsIfTheOnlyNodeThatItReachesFollowsALaterOne`). A primary that reaches no log node stops renewing its read lease once a
page server is beyond its own log.

**Third attempt.** A model tester of that fix restarted the second log node during an election. No candidate was then proposing, and only a
proposer reported the end of its log. A candidate now keeps reporting the end of the last term that it has won
(`CandidatesProveANodeThatRestartsDuringAnElection`). The log still waits if that term's last entries were sent but reached neither
remaining node: the absent node and the restarted one may have committed them.

**Rejected.** A peer that has kept running proves nothing: it may have been cut off while the others committed. The
primary alone proves nothing either: a standby may have been elected and have died without its knowledge. Page servers
trail the acknowledgments.

**Cost.** While a log node is down, another one cannot restart unless the primary and every standby keep running. In
particular, a restart of the whole cluster needs all log nodes, or `sidedb log accept-data-loss`, which loses nothing if
no directory was rolled back or damaged. Two surviving directories cannot do better: they equal those of a cluster in
which one was rolled back. A single log node still cannot notice a rollback. Neither can a process that is resumed from an old
snapshot of its memory: it has no restart at which to ask for a proof, and equals a process that was only paused. Asking
before every vote would make each election need all log nodes.

**Tests.** `test_a_directory_that_was_restored_in_place_waits_for_the_node_that_has_the_commit`, and in `LogProofTest`:
`VolumeSnapshotWaitsForThePeersIfNoPrimaryHasKeptRunning`, `DeposedPrimaryDoesNotProveASnapshotOfItsTerm` and
`RunningPrimaryProvesANodeWhoseLastWriteIsUncertain`. The random log simulation now restores snapshots under default
settings.
