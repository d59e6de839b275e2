# Fencing the writers of an archive

The [first design](backup-design.md) had no fence in the store: "every object is a true statement about committed records, so a former
archiver can only write an older head, which the next one replaces". Model testers broke each part of that. No next head follows a stop. A
committed record can be lost by `accept-data-loss`. And a copy of the cluster's directories commits other records under the same cluster id,
terms and LSNs. The options below were compared by reasoning; only the chosen ones were built.

## Heads

| Option | Verdict |
| --- | --- |
| Check the epoch before each attempt of the upload | A pause between the check and the request defeats it |
| `If-Match` on one object | A directory has no such operation, and some S3-compatible stores ignore it |
| **The epoch in the name; readers take the greatest** | Chosen. It costs a listing for each read of a head |

## Log objects

| Option | Verdict |
| --- | --- |
| A new timeline after every accepted loss | A full copy of all tables, and it does nothing for a copy of the cluster |
| The successor deletes the objects beyond the head | A delayed upload arrives after the deletion |
| Begin and end terms in each object, checked in the replay | The first plan. The lost object and its replacement both continue the same position, so only a walk back from the head can choose, and it would read the whole log. Both can have one name. A copy has the same terms |
| **The writer's claim id in the name, and in the head the range of each claim** | Chosen. The chain is in the head: an archiver begins its range at the head's `log_end`, whose term it confirms against the log. A reader filters the listing |

A claim id is random, because an epoch is an LSN, and two histories repeat LSNs. The catalog keeps the last 64. A head with another id was
written by another history, which ends the timeline. So do 64 claims in a row without a head, needlessly but safely.

## A copy of the cluster

A copy and a cluster that was restored from volume snapshots are the same thing, and the second must go on archiving. Only a living original
tells them apart. An archiver therefore watches the newest head before its first write: it proceeds after 6 s without a change, and gives up
after three changes. For a claim of its own history the 6 s count from the head's time, so a failover waits about 3 s longer than before.

Giving up is recorded in the catalog and lasts until `backup stop`. A timeout was the first idea, but the copy would then take over exactly
when the original is lost, and the default restore would return the copy's data.

A copy that starts while the original is stopped or stalled wins. The original then fails visibly, or begins a newer timeline once the
copy has stopped. Nothing in the two clusters can prevent that.

## The state of the backup

| Option | Verdict |
| --- | --- |
| The archiver records its lag as an error in the log | It cannot while it is blocked in the store before its tasks have started |
| A record of progress every few seconds | An idle cluster would write for ever |
| **Atomics that the node's status reports** | Chosen. The status is served by another thread, and reaches `status --check` and Prometheus unchanged |

A candidate replaces an archiver that has written no head for 20 s, but only once until some head is written. Otherwise an outage of the store
would rotate the role until the catalog had forgotten the claim of the last head.
