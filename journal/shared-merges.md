# One merge for all replicas

Code: `src/page_server/compaction/shared_merge_messages.h`, `merge_sender.cc`, `merge_receiver.cc`, `compactor.cc`. Benchmark:
`bench/measure_refresh_series.py`. The figures are from 32 hyperthreads that other work kept at a load average of 30 to
60, with the data in memory. Byte counts are exact; CPU times vary by about a third between runs.

## Problem

Both replicas of a shard merged the same loads into the same rows. After each of ten refreshes that took 10.3 µs of CPU
per refreshed row, against 5 for the load, and 2,400 bytes of disk traffic against 200.

## Options

| Option | Disk bytes per output byte | Network | Verdict |
| --- | --- | --- | --- |
| Each replica merges | 5.2 | 0 | The fallback |
| A loader reads the inputs from one replica and uploads to both | 3.6 | 3.6 | Not built |
| One replica merges, and the other then copies the shard as in a repair | 5.6: the source reads the output, and the copy is read back to verify it | 1 | Not built |
| **One replica merges, and sends each part as it writes it** | 3.6 | 1 | Chosen |

The table assumes inputs of 1.6 times the output. Moving a row between two nodes and storing it costs about 0.3 µs
(below), and merging it 1.1. A loader would move each row 3.6 times instead of once, which costs most of the
second merge that it saves, and it would need leases, staging and a publish record. What it gains is page-server CPU on
separate machines, where merges run at idle priority anyway. Disk and network are what transactions share with them.

## Design

The replicas' runs differ, because each flushes and merges small runs by itself. Only loaded runs are equal, so an output
cannot be described by its inputs. It is described by a position instead: it holds everything that is visible at a
cutoff, which the receiver chooses so that none of its runs straddles it. The output may also hold later versions. They
repeat what the receiver keeps, as after a copy of a shard.

Three things make the replacement safe:

- **History.** The receiver compares the sender's horizons and gaps with its own leases, before the merge and again before
  it installs the output. It then records them as its own, so a mistake could only refuse a read.
- **Tombstones after the cutoff.** While it waits, the receiver's own merges drop no tombstone, since the output may
  bring back the version that one hides.
- **Runs that changed.** The receiver installs the output only if it still has the very runs that it claimed. A split, a
  copy or a repair replaces them.

There is no leader. Whichever replica finds the merge due and has a free thread offers it, which also balances the work.
Two simultaneous offers refuse each other and are repeated after a random delay. Nothing is logged and nothing new is
stored: to each side the output is an ordinary merge, which its next checkpoint makes durable.

Both replicas then have the same files, so a scan worker's cached chunks serve for either.

## Measurements

4 million rows, ten refreshes, each merged at once (`obsolete_version_percent=1`), so this is the gain of sharing alone.
One run each, per refreshed row:

| | Each replica merges | Shared |
| --- | --- | --- |
| Merging, µs | 9.9 | 5.6 |
| Sending, receiving and writing, µs | 0 | 1.6 |
| Disk bytes read | 1,233 | 654 |
| Disk bytes written, with the load's | 1,453 | 1,452 |

The transfer is mostly the kernel's copies and page allocation. `compaction-policy.md` has the figures with the budget.

## What failed

- The first version merged with the older of the two replicas' horizons. If only the receiver had a lease, the output kept
  everything, the sender's merge was due again at once, and it repeated for as long as the lease lasted. A test took 60 s
  instead of 0.3, which is how it showed. The receiver now refuses, and each merges by its own horizons.
- A receiver's sweep tombstones are replaced with its other runs. It therefore forgets that it has swept the shard.

## How it is checked

The random fault test of page servers, two thirds of the cluster simulation's seeds and the history checker share every
merge of most of a shard. The first ran 200 seeds. `shared_merge_test.cc` stops either side, cuts the power at successive
disk operations, splits the shard, and sends corrupt and incomplete output. Without the sender's flush the random test
fails; without either of the first two rules above, a directed test does.

## Not done

- A receiver that missed a merge repeats it instead of copying the result.
- Merges of less than three quarters of a shard are done by each replica: flushes, and loads after a long snapshot.
- A merge that corrupts rows without breaking a checksum now corrupts both copies, as a loader's would.
