# The log protocol and its storage

## Problem

One primary must commit 100,000 records/s of about 600 bytes in about one round trip plus one fdatasync. No acknowledged
record may be lost when a minority of the log nodes loses or rolls back its disk. Readers must get committed records,
and pin a position, while the primary is stopped. Options below were only reasoned about unless numbers are given.

## Choices

**Entries that carry their term.** The primary cuts the byte stream into entries of at most 256 KiB, each with its term
and the term before it. The term history is then derived from the log, and a truncation is just an entry that starts
before the end, so it is atomic with the append. A history in the control file needs a truncation and a metadata write
in the right order, with a crash possible between them. Entries of whole records only would be simpler, but a 512 MiB
record would block the event loop that renews the lease; so a large record becomes fragments.

**Padding instead of rewriting the last block.** Rewriting is safe only if a torn sector is either old or new. Two
alternating slots for the partial block need a second write per commit. Padding needs neither, and costs less than
4 KiB per sync. A salt in the file name seeds the checksums, so recycling a file is one rename. Files double from 1 MiB
to 64 MiB, and the current file grows if no spare is ready: a new cluster commits its first record after 50–136 ms.

**Peers repair each other.** Every node polls its peers, copies from any whose log ends at a greater (term, LSN), and
derives the commit position from their flush positions. This one mechanism is catch-up, rebuild, the recovery of a
winner whose voters differ, and commit without a primary. The primary never reads old log, and keeps at most 32 MiB
of committed entries. Letting the reader finish the commit would have put protocol code into every scan worker.

**Every start is validated.** An old disk passes all checksums, so there is no local test for it. A starting node
announces a new incarnation to its peers and copies their best log. Responses carry all known incarnations, and a quorum
drops a member of which another knows a later one; that covers votes and acknowledgments still in flight from before
the loss. A live primary counts as a source of evidence but does not shorten the grace period, because it cannot know
of a vote that the node has forgotten. The grace period lost commits and was [replaced](log-recovery.md).

**A scrubber, and repair by restart.** Retained entries may go unread for as long as a page server is down, which is
when they matter most. A node therefore rereads its extents, one per 64 ms. Rewriting a damaged entry in place would break
the rule that no acknowledged block is written twice, so the repair is the existing one: restart, and copy the log from that
entry on. Scrubbers that start together also find damage together, and if all nodes drop their logs at once, none can
supply the rest. So a node shows its damage in its state for 2 s first, and yields to a damaged node with a lower index.

A second review found that `DamagedEntryIsRepairedFromPeers` had become weaker with this change. Like the new tests it
corrupted a file's first entry, so no directed test repaired a file whose beginning is intact. It corrupts the third block
again.

**Readers hedge and probe.** A poll goes to the next node after 20 ms. Short polls would detect a paused node as fast,
but an idle cluster of 100 readers would make 5,000 requests/s. Hedging misses a node that answers promptly but lags, so
a busy reader also asks another node for its commit LSN every 40 ms. Nodes space a reader's batches by 5 ms.

## Measurements

`log_benchmark`, one process, three nodes on one disk, 12 readers, a 32-core virtual machine shared with compilers
(load average 9–11). A 4 KiB write plus fdatasync took p50 0.11 ms, p99 0.30 ms. Three alternating runs each; commit
latency in ms as p50 / p99.

| Requests in flight per node | 1,000 records/s | 100,000 records/s |
| --- | --- | --- |
| 1 | 0.8/1.8, 1.0/3.4, 1.1/4.4 | 1.3/5.0, 3.2/12.6, 3.8/41.9 |
| 2 | 0.7/1.4, 0.8/1.4, 0.8/3.4 | 1.3/5.9, 2.9/16.8, 3.0/10.0 |
| 4 | 0.8/3.3, 0.9/1.6, 0.9/2.8 | 1.3/7.8, 1.3/9.9, 3.1/13.5 |
| 8 | 0.8/1.5, 1.1/4.4, 1.6/4.2 | 1.1/6.3, 3.4/17.8, 3.6/32.7 |

The noise exceeds any effect of the depth on loopback. It is 8 because over a 3 ms round trip a depth of 1 would add half
a round trip on average; that case is not measured. With one appending thread and no readers, p50 was 0.67 ms, six times
the fdatasync. The profile shows why: a commit wakes a thread at six hand-offs, and task switches and wake-ups lead the
samples on this virtual machine. Fewer hand-offs are the remaining gain.

A 512 MiB record committed in 3.3 s and reached its reader after 10.5 s. Hedging requests a large record from every node,
so a node's readers share one assembled copy: with 12 readers of a 200 MB record, that cut the process from 7.5 to 2.4 GB
and the delivery from 7.6 to 3.8 s (one run each).

With real processes and one SQL client (load average above 90), the longest gap between commits was 965–1,008 ms after
SIGKILL of the primary, and 6–42 ms after SIGSTOP, SIGKILL or a restart of a log node, against 9–16 ms without a fault.

## Fewer wake-ups, and fewer zeros

On these virtual machines a wake-up takes 37 µs, and a commit had nine in a row. The block layer's trace showed about 300 µs
for the three nodes' writes and flushes together, of a commit's 1.3 ms. The flush mark is no second disk write: it takes
5-30 µs in the page cache. A quarter of the syncs write the file's inode, because this ext4 has no journal.

The figures are from pgbench at 30,000 transactions/s on a shared machine whose other work was suspended. One process
switched between the variants every 250 ms, for 2-4 s of each. p99 followed stalls of the disk in all of them.

| Change | Pipelined p50, ms | Interactive p50, ms | Log nodes' CPU, µs per transaction |
| --- | --- | --- | --- |
| The receiving loop writes, instead of a thread | 1.65 to 1.47 | 2.79 to 2.84; later 3.56 to 3.51 | 51 to 40 |
| The commit watermark wakes the SQL loops outside its mutex | 2.55 to 2.31 | 3.66 to 3.51 | |
| Appends 400 or 250 µs apart instead of 600; not kept | 1.47 to 1.56, 1.70 | 2.84 to 2.76 | 40 to 42, 48 |

- A write on the loop delays the rounds that confirm reads, which is why interactive clients gain only CPU. So the thread
  still writes if the mean write takes 600 µs or more, and a write that stalls for 2-4 ms is detached from the loop.
- A node still has one write in flight. More would need a recovery that allows several torn writes, and since more frequent
  appends gained nothing, that was not built.
- The first SQL loop to wake used to block on the watermark's mutex, with its replies unsent, until the others were woken.

**Spare files.** Page servers flush every 30 s, so a truncation releases about nine files at 30,000 transactions/s. With four
spares, the others were removed and their replacements filled with zeros. Three such fills raised the p90 of a probe's write
and sync from 0.32-0.42 to 0.49-0.68 ms. A busy log now keeps 16 spares. In a model at a sixteenth of the file size, a node
wrote 4 MiB instead of 40 beside 180 MiB of log. The gain in the night's latency was not measured.

## What failed

- **Trusting readable bytes after a failed fsync.** Recovery synced the files and took their contents as durable. In 3
  of the first 40 seeds, a later power loss removed records that readers had seen. Recovery now repeats the last write.
- **Showing an incarnation before it was durable.** A peer copied it, the node crashed, and then took its own disk for
  an old copy. Beside one real loss, that stopped the cluster for good: 4 of 9,600 seeds.
- **Long polls on half-open connections.** After a power loss of two nodes a reader waited 30 s, because nothing was
  sent that could draw a reset. It now sends a request every second while it waits.

## Planted bugs

Each was planted alone. The number is that of failing seeds among 40 random ones; it shifts with any change of timing.

| Bug | Seeds | Also caught by |
| --- | --- | --- |
| Commit after one copy | 20 | scripted and unit tests |
| No fdatasync | 18 | scripted tests |
| Vote during a lease | 39 | scripted tests |
| Vote right after a restart | 6 | scripted tests |
| Pin from commit positions | 26 | scripted tests |
| Last write not repeated | 2 | a scripted test |
| Vote before the flush | 0 | a scripted test |
| Rebuild without copying | 0 | a scripted test |
| Winner takes the longest log | 0 | a scripted test, written after this bug survived |
| Acknowledgment counted after a later vote | 0 | a unit test only |
| Incarnations ignored in quorums | 0 | a unit test only |

The guess that 40 random seeds would reach the election and incarnation races was wrong.
