# A position of a lost or restored log denoted other commits

Found by a model tester of the manual's caveats, on 405b6710.

**How it showed.** A job took `sidedb_current_lsn()` and an extract. Then a loss of commits was accepted, or the cluster was restored from its backup. The new log passed that number, and the job's
`keep-newer` load overwrote an update and restored a deleted row, with exit code 0. The manual advised against such a position, but the job cannot know of the loss.

**Cause.** An LSN has no term. After a loss the log continued at its surviving end, and a restored cluster started at zero.

## Options

They were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse numeric positions that the lost log may have had | Its end is unknown, and the new log's own positions are in the same range. Correct jobs would fail for 48 hours |
| Accept only the end of a record | A stale position is one by chance, about once in a hundred |
| An epoch in the LSNs that users see | About 25 outputs and inputs would convert, and errors would show the other number |
| Start each cluster's log at a position from the clock | Too few bits for a fast log within JSON's 2^53, and an answer would depend on a clock |
| Restart the log at a later checkpoint, as after a loss that only page servers survived | A page server that is behind or absent could not cross the gap, and it may have the only replica |
| **A record that covers more positions than it has bytes** | Chosen. Every reader follows it like any other record |

## Fix

A log entry already stores its last record boundary beside its start. For `SkipPositions` that boundary lies beyond the bytes, so the files needed no new field, and only
`LogEntry::get_end()` and the record scanner changed.

- The first primary after an accepted loss skips before it serves. The catalog has the term of the last loss that was followed by a skip, so a primary that dies in between leaves it to the next.
- A restore of a whole cluster skips past the end of its archive. The restored tables then count as rewritten after every position of the source, which refuses the load.
- A return of all directories to simultaneous snapshots cannot be detected. `accept-data-loss` skips even if it finds nothing to discard, and the manual's steps now always include it.
  **An operator who omits that step still reuses positions.**

The count is random, between 2^44 and 2^45. A constant would repeat positions if a second loss returned to before the first skip. The suggested 2^40 is only 17 hours at 30,000 records of 600 bytes a second.

**The trap.** Differences of LSNs serve as byte counts. After a skip, every page server seemed 17 TB behind, and one that flushed last would have been evicted from all its shards. The archiver would have
written a checkpoint for each step through the gap. The catalog therefore lists the skipped ranges, and those callers subtract them. The others only flush or checkpoint early.

## What a second model tester found in the fix

- A load with a skipped position was at first accepted, as earlier than all later commits. But a skip can be lost too, and the next, shorter one then has commits before that position. A third skip put it behind
  those commits, and the load overwrote them. Skipped positions are now refused.
- The restore of one table into another cluster skipped nothing. It now does, unless the log is already past the source's.
- The log's capacity is a position, and the log nodes reported it from before the skip. So the restore's next record got "no space", and was retried. The primary now adds the skip until they have passed it.

## An operator who omits `accept-data-loss`

An archiver that finds records which the log has lost now skips their positions, unless the log is already far beyond them. That leaves the
positions of the first seconds, and clusters without a backup. `test_earlier_directories_begin_a_timeline_beside_the_abandoned_one` checks it.

A skip at every start of a whole cluster would need no archive, and was not built. It must exceed all that the abandoned log may have written, so only 256
starts would stay below 2^53. Scaling it by the time since the last record does not help an idle cluster, and makes a safety rule depend on a clock.

**Cost.** A new catalog change and two catalog fields. LSNs are large after a restore. A scan that pins a skipped position reads the state before the skip, while that history lasts.

**Tests.** `test_reused_positions.py` and `test_positions_of_other_logs.py` in `tests/faults`.
`test_a_position_after_a_volume_snapshot_overwrites_nothing_without_accept_data_loss` is expected to fail.
