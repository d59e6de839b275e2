# What a restarted log node can prove

A node no longer trusts its own files without a proof from running processes, and the file attributes described below are
not used: see [the later fix](bug-rolled-back-log-directory.md).

## Problem

A node that found no sign of damage voted after waiting 3 s for its peers. But a damaged last write, or a deleted log
file, left no sign: it looked like a write that a crash had torn before its acknowledgment. With the third node lagging
and the second one starting late, one flipped byte lost an acknowledged commit, and the good copy was truncated. The random
log simulation had not found it because it raised the grace period to an hour whenever it damaged a disk.

Two requirements pull against each other. A node must not vote unless it holds all it has acknowledged. And two intact
nodes of three must restart without an operator. Options were reasoned about, not measured, unless numbers are given.

## Evidence of what was acknowledged

| Option | Why not, or what it covers |
| --- | --- |
| Always wait for both peers | Safe against everything, but one dead node plus any restart needs an operator. Kept as `log_disks_can_roll_back` |
| Write and sync the position after each write | Exact, but a second serial sync on every commit |
| A second direct write before the one sync | Direct writes are serial, and on a network disk the write is most of the latency |
| Treat any non-zero bytes after the end as damage | Recycled files are full of old entries, and a zeroed or deleted write leaves none |
| **A flush mark in the page cache** | Written after the sync and before the acknowledgment, and synced every 100 ms. Exact after a kill; a lower bound after a power loss |
| **A trailer in the padding of each write** | Covers the last 100 ms before a power loss: one damaged byte cannot hit both the entries and the trailer. It costs 24 bytes and no I/O |
| **The list of files in the mark** | Synced before a spare file can be used, off the commit path. Covers a deleted or truncated file in those 100 ms. A write that extends its file, for lack of a spare one, syncs the mark too |

The mark proves a loss: the node is not intact until it has copied that position again, from any peer. The trailer only
makes the tail uncertain, because a power loss can store the last block of a write without an earlier one. So does an
unreadable block after the last write. An uncertain node still counts as intact when all nodes respond; otherwise a power
loss that tears a write on all three would stop the cluster. A single node has nobody to ask, and waits for its operator.
Each verdict goes into the control file before any new write can replace its evidence.

What remains is a write that vanishes together with its trailer, within 100 ms before a power loss. That is a disk that
ignored the sync, and only a second sync could reveal it.

## Old directories

An old copy has an old mark, and agrees with it. If the lagging node stopped when the copy was made, the two directories
equal those of a cluster that lost power at that moment, so no protocol can tell the two cases apart by content. The mark
therefore stores a hash of attributes that no copy preserves: its own inode number and birth time, which `rsync` or a
new directory changes, and the status-change time of an empty file, which `cp` over the old files changes. A copy is not
called damaged, since it may just have been moved; it only loses the right to proceed without its peers.

A rollback below the file system preserves those attributes. It is still found by the incarnations and acknowledgments
that peers remember, and by the page servers' positions. Making page servers mandatory witnesses was rejected: their
checkpoints trail by a second, and a recovering log node does not know which of them are still members.

An acknowledgment names the incarnation that gave it, and is no evidence against a node that has been rebuilt since. The
rebuild copies every commit, but not a record that only the lost disk had. Without this, such a node took its own disk for
an old one if it restarted before it had received that record again, and a second damaged node then stopped the log.

## Accepting a loss

The first design only let the log nodes proceed. That was useless in the very case that it was for: the page servers had
applied the lost commit, so no primary could start. Padding the log up to their position was rejected, because replicas
that had flushed the commit would disagree with those that had not. The command rewinds a page server if its files end
before the log does, which is exact, and otherwise refuses before it changes the log.

The nodes also skip a million terms. A node that has forgotten a vote could otherwise give one term two primaries, and
equal positions would no longer mean equal logs.

## Cluster identity

Emptied log directories formed a new cluster whose table ids and LSNs matched those of the old page servers.

- **Where it is checked.** In the RPC frame, instead of in some twenty request types, so that a new request cannot forget
  it. The frame also has the first committed position of the sender's latest term, which a page server compares with its
  own: a later term at a lower LSN means two histories. The header grew from 24 to 48 bytes.
- **Who chooses it.** An id in the cluster file would survive the loss of all log directories, which is the case to catch.
  An id in the first log record would leave empty nodes open to a surviving primary. So the log nodes agree on it before
  they accept anything: each proposes a random number and takes over any greater one.
- **Directories without an id.** One fixed id for all upgraded clusters would need no agreement, but would never tell them
  apart. They get a random id with a flag, and a page server without an id joins only a flagged cluster.
- **No automatic rebuild.** A foreign directory may be the only copy of another cluster's data, so the node waits.

## Tests

The random log simulation now runs with default settings except for volume snapshots. It adds damaged tails, unreadable
blocks, late peers and stopped clocks. 3,000 new seeds of it and 400 of the cluster simulation passed. Each original fault
was planted again, from `tests/faults/planted_bugs`:

| Planted bug | First failing seed of the log simulation | Of the cluster simulation |
| --- | --- | --- |
| A damaged tail passes for a torn one | 6 | 1 |
| A page server joins any log | has no page servers | 1, in `ClusterIdentityTest` |
| Reads under a stopped clock | 29 | 21 |

One wrong guess: a node whose log files were deleted was expected to resume once one peer had supplied the marked position.
It must not, because after a power loss the mark is only a lower bound.
