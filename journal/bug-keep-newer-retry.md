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

**Limits.** A dry run uses a label's position but records none. A command that is killed before its record is durable leaves no trace.
A retry with a new extract keeps more rows than it must; a notice gives the position.

**Tests.** The first seven of `tests/cluster/test_extract_order.py`.
