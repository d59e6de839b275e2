# Staged loads

**Problem.** A load should wait for hours between its checks and its publish, without its command, and queries should see its result meanwhile.
The options below were reasoned about; only the chosen ones were built.

## The state of a waiting load

| Option | Verdict |
| --- | --- |
| It stays sealed | The primary would probe every commit against it for a day. A failover removes the seal anyway, so the publish needs the other path too |
| It is published into a hidden table, and copied later | The publish would cost a second load |
| **It is open, without a seal or a driver** | Chosen. This is the state after a failover, so the publish is the existing loop of seal, checks and publish |

`StageLoad` removes the seal and sets the driver token to zero. `loads publish` takes the load with `ResumeLoad`, so two commands cannot keep
invalidating each other's seals. If it fails, it proposes `StageLoad` where another driver would abort. That excludes a publish in flight just as
well, because the seal is gone. The controller does the same when the command's lease lapses.

The manifest may have megabytes, so it is read back from a page server. The plan is not stored: constraints are checked by shard, and the
columns of an update are read from its first row.

Without a driver nobody would replace lost files. The controller asks each page server every 3 s, and sends the manifest to one that lacks something.
The first test of this lost the load. After a restart every server reports its files as unverified, the test took those repairs for the ones
that it awaited, and so it erased the second disk too early. **`status` does not show a staged load that has one copy.**

## The preview

Page servers already built the view of an assumed publish for the constraint checks. Scans and row exports now name a load, and get that view.
Workers cache chunks by segment, and the selection cache has the runs' stamps in its signature, so neither needed a change.

A reserved position just after the `StageLoad` record would have needed no new field in any message. But `snapshot_lsn` could then reach unpublished rows,
and after an abort the same position would silently return other rows.

A preview reads the latest position, so it needs no hold. Its speed was not measured. Each position gives the load another stamp, so a preview
merges the keys again, and may displace the cached selections of other scans.

## The test under faults

`tests/faults/test_revert_faults.py` replays the clients' requests in a model, and compares every scan and preview, the index, and three restores with it.
Each of seven nodes is killed once, one loses its disk, and some commands are killed. Seeds 1 to 3 passed, each with 34 to 49 publishes, of which 16 to 24 were reverts. It found no
bug, and no bug was planted to check it. It has no partitions, pauses, DDL or constraints, and its loads run one after the other.
