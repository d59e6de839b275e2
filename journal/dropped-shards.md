# Repairing the shards of dropped maps

## Problem

`TRUNCATE`, `DROP` and a rewrite remove a map from the catalog, while page servers keep its replicas for open snapshots.
Nothing repaired those replicas, and `sidedb status` did not count them. After both holders had lost their disks, one
after the other and with a full recovery in between, a scan retried for 30 s and failed with SD005. A drain had to wait
for the end of the snapshot.

## Options

| Option | Verdict |
| --- | --- |
| Keep dropped maps in the catalog until no lease needs them | Not built. A node that replays a version 1 log would have them and one that starts from a version 1 checkpoint would not, so a later move would apply on only one of the two. It also needs a record for each release |
| Each holder pushes copies by itself | Not built: no holder knows which servers are dead, and two would push at once |
| The controller plans from the servers' reports | Chosen |

## Design

A dropped shard never changes again, so its copies need no place in the log's order. Servers report their dropped
replicas in the controller's poll. If a lease needs a shard and it has too few holders that are neither dead nor
draining, the controller asks another server to copy it, through the ordinary copy. A needless copy is harmless, and
expires with the lease like the others. No copy is deleted early, so a drain ends when the others have enough complete
copies.

A reader asks every server for a dropped shard. If all answer that they lack it, nobody can restore it, and the reader
gets 72000 at once. While a server does not answer, the reader retries, since that server may have the last copy.

The first version did not copy the history of the catalog, because a session that holds a snapshot has its catalog. The
cluster simulation then refused a leased scan that read its catalog again after every server had been rebuilt. A server
that skips a part of the log now copies that part's catalogs too.
