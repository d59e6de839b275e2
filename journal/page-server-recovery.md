# Page-server durability and recovery

Measurements are from one shared 32-core machine whose load average was 60 to 130, one run each, so they show orders of
magnitude. Options without numbers were only reasoned about.

## Problem

A replica can lack data for five reasons: it is joining, its disk is empty, its disk is old, a page is corrupt, or it
applies a publish without having the objects. Loaded rows are not in the log, so replay cannot restore them. Loads
pre-split and spread shards, so moving an empty shard must take milliseconds. Publishes and splits must not stall apply.

## What is durable

| Option | Result |
| --- | --- |
| One flushed position per server; a checkpoint flushes every memtable | Rejected: each move needs a checkpoint, so each would add a tiny run to every active shard |
| A write-ahead manifest of edits | Rejected: a second log format with its own torn tails and its own compaction |
| **One atomically replaced checkpoint, with a flushed position per replica** | Chosen |

The checkpoint describes the catalog and the runs at the *applied* position, without the memtables, so it can be written
at any time without a flush. A restart replays from the least flushed position. Up to the checkpoint's position it
applies only mutations, routed by key to the replicas that exist now, and skips catalog changes. Stamps decide which
version wins, so it does not matter that a loaded run is present before older mutations return. A publish never moves a
flushed position, so it cannot make recovery skip a record.

A file is removed only after a durable checkpoint that does not refer to it. A published load's manifest follows the same
rule, so a replayed publish always finds it. An aborted load's files are removed at once, because a full disk could
otherwise block the checkpoint that would free it.

## One primitive: copy the shard

All five cases mark the replica and copy the shard from a complete peer while the log keeps being applied. The question
was how to join the peer's runs to the local mutations.

| Option | Result |
| --- | --- |
| Pause or rewind the log at the peer's flush position | Rejected: one stall of all shards per move |
| Drop local versions at or below the peer's position | Rejected: it rewrites memtables and the runs flushed during a long copy |
| **Keep both, and tolerate duplicate versions** | Chosen |

The peer's runs replace exactly the runs that existed when the copy began, and cover the log at least up to the local
flushed position of that moment. What stays is a gapless suffix of the log. This matters for tombstones: if the peer has
collected one, any older version that the receiver keeps comes with that tombstone. For the same reason a flush keeps all
tombstones and a copying replica does not compact. The peer flushes only if its own flushed position is too low. If the
receiver misses a publish during the copy it exports again, and fetches only the files that it does not have.

Measured: the 24 moves of empty shards before a 4-million-row load on 6 servers were copied within 54 ms of each other.

### Wrong guess: copies are bulk work

Copies first ran on the bulk loop and pool, at idle CPU priority. With other processes keeping all cores busy, replacing
a lost server's 127 MB took 82 s, and repairing one corrupt shard 71 s. With a loop, two threads and a port of their own,
at normal priority, refilling an emptied server with the same 127 MB took 0.7 s and the repair 0.45 s. (The first run
re-replicated to other servers and the second to the same one.) Their only pacing is the window: two files, each with
four 256 KiB parts in flight. The effect on transaction latency has not been measured.

## Corrupt pages

Refusing all reads of a replica with one corrupt page would make a shard unavailable as soon as both replicas have one.
So a *damaged* replica answers every read whose checksums pass and refuses the others, and the client fails over. If a
peer is complete, the repair is the ordinary copy. If all are damaged, there were three options:

| Option | Result |
| --- | --- |
| Replace the corrupt page by the peer's | Rejected: replicas compact independently, so they share only loaded files |
| Take the union of all readable versions | Rejected: if the corrupt page held a tombstone that the peer has collected, the deleted row returns |
| **Copy only the key ranges of the corrupt pages** | Chosen |

The page index gives those ranges. The peer writes its versions in them to new files, reading only the pages that overlap.
The receiver removes the ranges from all its runs, so for each key the argument of the whole copy holds unchanged. Both
sides copy page by page instead of merging: the merge cursor reads whole stripes and one page ahead, so it would fail
beside a corrupt page. The unit is the page's key range, which in a small run can span most of a shard; a repair is all
or nothing, so one overlap blocks it. If no page in the shard's range is corrupt (a footer, a sibling's page in a shared
file, a transient read error), the replica rewrites the file without a peer.

A second review read the test that this repair replaced, in which two damaged replicas served every row for good. The
replacement is as strict: it makes the same reads with the link between the peers blocked, and then requires the repair.
It no longer asserts that a copy finds the source's corrupt page; `AdjacentCorruptPagesOfOneLoadedFileAreRepaired` reads
only one replica before the repair. That `wait_until_verified` polls on after a refused connection is sound too: the test
itself restarts the server, and a server that stays down still fails it.

Files of an old disk, or of a corrupt checkpoint, may be the last copy of something. They are kept until the server has
caught up and all its replicas are complete, at the cost of holding both copies for that time.

## Eviction beside an undetected corrupt page

An eviction discards a copy and the log that could bring it up to date. If the remaining replica had a corrupt page that
nothing had read, those rows were lost.

| Option | Result |
| --- | --- |
| Require a recent pass of the scrubber | Rejected: at 8 MB/s a pass over 100 GB takes 3.5 hours |
| The evicted server keeps its files as a repair source | Rejected: without the log they are stale, and nobody can tell which keys of a corrupt page have changed since |
| **The survivor verifies the shard's files on request** | Chosen |

The primary lists the shards in its report requests, and evicts each one whose report says that it passed within the last
2 s. Neither side stores anything, so a failover only repeats work. The verification is not paced by sleeps, because the
log grows meanwhile. If it fails, the log is kept beyond its limit: we prefer stopping commits to discarding the last copy
of committed rows. Moves and replacements needed no change, since a replica is dropped only for one that has verified each
file that it copied; `SilentServerIsNotReplacedByACopyOfACorruptPage` checks that. Since [a later fix](bug-eviction-leaves-one-copy.md), an
eviction needs two verified survivors.

## Compaction and history

A loaded run is left out of ordinary compaction until the history horizon passes its publish; an earlier merge would keep
every replaced row and have to be repeated. Idle-priority threads can starve, so one thread at normal priority merges the
smallest runs of any replica that has more than 12.

## Memory

With 32 MiB each of cache and memtables, a page server's resident size levelled off at 710 MB under mimalloc and at
260 MB with the same binary redirected to glibc's allocator, in the same benchmark run. The suspected leak was the
allocator's retention. What uses the 260 MB beyond the two budgets has not been profiled.

## Do the tests detect bugs?

Seven bugs were planted one at a time in `src/page_server`, and `page_server_test` was run.

| Planted bug | Detected by |
| --- | --- |
| The peer exports without flushing | Random faults, and two directed tests |
| A read ignores the history horizon | Random faults, and a directed test |
| A publish without objects is ignored | Random faults, and a directed test |
| The applied position is reported as flushed | Random faults, and a directed test |
| The manifest is removed before a checkpoint includes the publish | Only the power-loss sweep |
| A copy is installed although it lacks a later publish | Nothing at first; now `CopyRestartsAfterAPublishThatItLacks` |
| A copy is reported complete before it is durable | Nothing at first; now `CopyIsNotReportedCompleteBeforeACheckpoint` |

The random test ran its default five seeds for these. It missed the last three.
