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

**A publish without any copy.** The same tester showed two gaps. No confirmation ran during an attempt, which lasts up to
`publish_timeout_ms`, and one that no server answered counted as a success. Now each shard needs the confirmation of at least one replica, and
the driver asks every second while its request is pending. That also gives a rebuilt replica the files at once. If a shard has no
confirmation, the driver seals the load again, which makes the pending request fail without a new kind of record.

**What is left.** A publish can still follow the loss of a shard's last copy:

- by about a second, or by up to 13 s if a server hangs instead of refusing;
- until the end of the pending attempt, if the driver is dead, paused or cut off from the primary.

No check can close that, because the files can vanish right after it, or right after the publish with the same result. Each case needs
every replica of the shard to lose its data without a clean `status` in between, or damage that nothing has read yet. The
guarantees cover one page server at a time. A replica that is only down keeps its files, and adopts the load when it returns.

**Rejected.** Discarding a damaged file at once: if both replicas did so just before a publish, they could not repair each other.

**Costs and limits.** Beside a paused page server, each repeated attempt starts 2 s later. Damage that no
scrubber has reached is found as that of a published file is. After a withdrawal the load waits for all replicas, and repeats its checks.

**Tests.** `ReplicaWithADamagedFileOfASealedLoadIsNoCompleteCopy`, and the `while_the_publish_waits`,
`attempt` and `no_replica` tests in
`tests/faults/test_load_failures.py`.
