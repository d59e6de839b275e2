# A load was published with lost or damaged files

**Found by.** A model that read the scrubber.

**Symptom.** A load's files were deleted or damaged while its publish waited. `status` stayed clean, and the load exited with 0. After
the loss of the other replica, or a restart if both had lost the files, its shards were unreadable.

**Cause.** The scrubber read only published files. A replica confirmed a load from memory, and only around the seal.

**Fix.** The scrubber includes staged segments. A damaged one makes its replica incomplete in `status` from the seal on, and damaged
at the publish. A confirmation checks that the files exist, and fetches the missing and damaged ones; if no server has them,
loaders build them again. The driver repeats it before an attempt to publish if the last one is over a second old.

**Failed attempt.** That confirmation skips servers that are down. It first took any timeout for that, but a model tester of the fix showed that a live
server also times out while it fetches from a paused peer. Only a server that misses a status request is skipped now. It also wrote
the manifest again, so a full or read-only disk failed a finished load; an intact manifest is now left as it is.

**Rejected.** Discarding a damaged file at once: if both replicas did so just before a publish, they could not repair each other.

**Costs and limits.** Beside a paused page server, each repeated attempt starts 2 s later. Damage during the last attempt, or that no
scrubber has reached, is found as that of a published file is.

**Tests.** `ReplicaWithADamagedFileOfASealedLoadIsNoCompleteCopy`, and the `while_the_publish_waits` tests in
`tests/faults/test_load_failures.py`.
