# A load was published after all replicas had lost its files

**Symptom.** A publish waited for a row lock, and its command was paused. The segments were deleted on both replicas, the lock was released,
and the load was published. After a restart the shard was unreadable, with its committed rows.

**Cause.** Only the command asked the replicas for their files, every second, and withdrew a pending publish with a second seal. The primary
appended the record on the strength of a confirmation of any age.

**Fix.** The primary asks the replicas itself, every 500 ms of an attempt, and appends only under a confirmation that it requested less than 2 s
earlier. Once no transaction blocks the publish, it asks again and waits for the answer, unless a transaction is waiting for the publish. The withdrawal
is deleted. The command still has replicas fetch what they have lost, and rebuilds what all have lost.

| Option | Why not |
| --- | --- |
| An expiry time in the command's request | It needs comparable clocks, and a long wait for a lock would repeat the cache warmup |
| Always confirm inside the hold | Transactions would wait for a round trip to the slowest of all page servers, within a limit of 8 ms |
| Wait for the blocking transaction, confirm, then hold | A session that starts its next long transaction at once would always get in between |

**Limits.** Files that all replicas lose in the last round trip, or in the last 2 s of a busy primary, are lost as they would be just after the publish.
A confirmation checks the manifest, and that each segment has its size and is not known to be damaged; it reads no segment. At first it checked only
their names, and a model tester published segments that were truncated on all replicas. Bytes that change in place are left to the scrubber.

**Test.** `test_a_load_is_not_published_if_all_replicas_lose_its_files_after_the_last_confirmation`.
