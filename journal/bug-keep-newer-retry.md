# A repeated `keep-newer` load overwrote the commits since its first run

All fixes below were later [deleted](bug-guessed-extract-position.md): `--since` is required.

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
| Only the modification time of the input | Pipes have none, and a copy changes it |
| Requiring `--since` | It would close every case, but break the released default |
| Failing if the file cannot be written | Loads from read-only containers would stop working |

**Accepted loss.** From reading: only log nodes had the positions. When `accept-data-loss` moved the log forward to the page servers' rows, it kept the commits
after a position and lost the position. Every catalog now has the positions, so they are exactly as new as the rows. This costs one entry for each label that was
never published. Page servers do not know which labels are published, so a run that finds its label published erases its entry with a second record.

**Fourth attempt.** Suppose that no request of the first run reached a node, and the retry shares no state directory with it. The retry's arguments, its files and the state of
every node then equal those of a history without the first run. So a default that is safe for the retry must also apply to first runs. Any first run started after its files were
written, so a load with an explicit label now takes the earliest of three: the recorded position, a marker, and the files' modification time. A generated label has no retry, and keeps the released default.

The time gets a margin of one second. Linux takes modification times from a clock that lags by up to a tick, and S3 reports whole seconds. Without the margin, a script that commits and then
writes its file would find that commit kept. The cost is that an unrecorded first run within that second is not covered on another host.

**What remains.** A pipe or a new copy that replays an old extract on another host looks exactly like a new extract. Only requiring `--since` with every label would cover that, and it would
refuse `extract-job | sidedb load --label ...`, which is safe. It would also refuse the documented retry of a labelled file, whose first position the log keeps. The markers stay because they cover those inputs on one host.

**Limits.** A dry run uses a label's position but records none. A retry with a new extract keeps more rows than it must; a notice gives the position. A marker has the
driver's time, so a clock that is ahead of the primary's leaves the commits within that difference unprotected. A change of the log nodes' addresses hides older markers.

**Tests.** The first seven of `tests/cluster/test_extract_order.py`; `tests/cluster/test_unrecorded_position.py`; `test_a_labelled_extract_keeps_the_commits_after_its_upload`;
`test_a_default_extract_position_survives_with_the_commits_after_it`.
