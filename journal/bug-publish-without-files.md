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

**What a confirmation checks.** At first it checked only the names of segments, and a model tester published segments that were truncated on all replicas.
Then it checked their sizes, and segments that had been overwritten were published. Now a page server keeps, in memory, the inode number and change time that each
staged segment had when its checksums were verified, and confirms only segments that still have them. That is one `stat` for each. The command's next
`PrepareLoad` reads the others as bulk work, and either confirms them again or has them fetched or rebuilt. An upload is verified as it arrives, so an ordinary load
reads nothing more. After a restart, a page server reads its staged segments once; that has not been timed on a large load.

| Option, none of them built | Why not |
| --- | --- |
| Read every segment before the publish | It reads the whole load again, and the first file can change while the last is read |
| Read a changed segment in the confirmation | That runs in the pool of transactions' range reads, within 2 s |
| Treat a changed segment as damaged | `chmod -R` or a copy by hard links would rebuild the load |
| Compare modification times | `cp -p` and `rsync` restore them |
| Let a verification expire | A throttled pass that outlasts the expiry would never publish, and the scrubber already reads staged segments |

The scrubber remains the only check for damage that leaves the change time as it is: by the disk itself, or by a write during the upload or within one
clock tick of its end. Staged and published segments have the same exposure to the disk.

**Tests.** `test_a_load_is_not_published_if_all_replicas_lose_its_files_after_the_last_confirmation`, and the `built_again` tests beside it.
