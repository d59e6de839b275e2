# How a restored table finds its types, functions and sequences

The ids of an archived catalog may denote other objects in the target; see
[the bug](bug-table-restore-binds-foreign-ids.md). No option was measured: this is about meaning.

| Option | Verdict |
| --- | --- |
| Refuse unless the definitions are equal | Refuses the restore after nearly every migration, which is when it is needed |
| Always by name and label | After `RENAME VALUE` in the same cluster, restored rows would fail, or get a label that now means something else |
| By id if the archive has this cluster's id | After `accept-data-loss`, or in a copy of the cluster, one id or sort key can denote two things |
| **By id if the log contains the timeline's end, otherwise by name** | Chosen. `confirm_follower()` already proves that for the archiver |

An object that was dropped and created again is found by name in either case. A function must have the same input and result types.

## Where the binding runs

On the primary it would be atomic with the DDL, but the request would need the archived catalog, since only the binder knows the
type of a literal. So the command binds, and the request lists the dependencies by OID and name. If one has changed, the command plans
again, and keeps the staged rows unless their layout differs.

The new objects take the next ids of the planned catalog, and the primary raises them if DDL has used those since. That is impossible
for an id inside a literal, such as `'orders'::regclass` in a default of `orders`. Only such a table needs another plan after
unrelated DDL.

## Rows

`RowCopier` already converted between two different enums by label. So a source column whose type id equals the target's by coincidence
gets another id, and no message changed.

**A model tester broke the first version.** A full restore gives the ids of dropped objects to others, but leaves the cluster's earlier archive a part of its log. A table from that archive was then bound by id,
and `'shipped'` became `'paid'` again. Every full restore skips positions, so ids are now trusted only if no skip follows the archived position. `tests/cluster/test_table_restore_limits.py` has both cases.
