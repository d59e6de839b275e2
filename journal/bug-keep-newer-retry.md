# A repeated `keep-newer` load overwrote the commits since its first run

**Found by.** A model tester that combined a retry with a controller restart, and with `CREATE INDEX`. The second run exited with 0, undid an update and
restored a deleted row.

**Cause.** The default of `--since` was only in the begin record. A second run inherited it by resuming that load, which needs a checkpoint from the
controller's memory. After any abort it took its own start instead.

**Fix.** Before it reads input, the driver logs `RecordDefaultPosition{label, lsn}`, in place of the empty record that it wrote there. Log nodes keep the least
position of each unpublished label, and return it with the lookup of the label that precedes every begin. The existing checks refuse it once it precedes the
tombstone horizon or a `TRUNCATE`. A publish erases the entry, and generated labels expire as usual. The upgrade takes the positions of the loads that are open.

| Rejected, by reasoning | Why |
| --- | --- |
| Remembering the position at the begin or the abort | A pipe is spooled before the begin, and DDL or a kill can end the run there |
| Forgetting positions behind the tombstone horizon | The retry would then silently take a new one, which is the bug |
| A bounded list in every catalog | The same, after enough failed loads |

**Second attempt.** A model tester of the fix stopped the primary before the first run. That run recorded nothing and exited with 75, so the retry lost commits
as before. It now exits with 1 and prints its start time as a `--since`. Waiting for the cluster instead would not help a command that a scheduler's timeout kills.

**Third attempt.** Schedulers also repeat after exit code 1, and a killed run prints nothing. Before its first request, the driver now syncs an empty file whose
name has a hash of the label and the log nodes' addresses, and the start time (`RunMarkers`). It removes the file once the record is durable. A run that finds
another run's file uses its time as `--since`, unless the log has an earlier position, and records the position of that time for other hosts.

| Rejected, by reasoning | Why |
| --- | --- |
| The modification time of the input | Pipes have none, a copy changes it, and it changes the released default of first runs |
| Requiring `--since` | It would close every case, but break the released default |
| Failing if the file cannot be written | Loads from read-only containers would stop working |

**Accepted loss.** From reading: only log nodes had the positions. When `accept-data-loss` moved the log forward to the page servers' rows, it kept the commits
after a position and lost the position. Every catalog now has the positions, so they are exactly as new as the rows. This costs one entry for each label that was
never published. Page servers do not know which labels are published, so a run that finds its label published erases its entry with a second record.

**What remains.** Suppose that no request of the first run reached a node, and the retry shares no storage with it. The retry's arguments, its files and the state of
every node then equal those of a history without the first run. There the documented result is to overwrite the earlier commits, so no implementation is right in both.
The open window is wider than that: on another host it lasts until the second request, the record, is durable, and so for a whole outage of the primary. Log nodes
could store the label with the first request, which reads the end of the log. That needs replicated state outside the log, and was not built.

**Limits.** A dry run uses a label's position but records none. A retry with a new extract keeps more rows than it must; a notice gives the position. A marker has the
driver's time, so a clock that is ahead of the primary's leaves the commits within that difference unprotected. A change of the log nodes' addresses hides older markers.

**Tests.** The first seven of `tests/cluster/test_extract_order.py`; `tests/cluster/test_unrecorded_position.py`, with an expected failure for another host;
`test_a_default_extract_position_survives_with_the_commits_after_it`.
