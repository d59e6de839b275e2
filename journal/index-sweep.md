# Sweeping stale index entries

Code: `src/page_server/indexes/index_sweeper.cc`, `sweep_coordinator.cc`, `stale_entry_filter.cc`. Benchmark: `bench/measure_index_sweep.py`.

## The problem

A loader cannot know the row that it replaces, so each indexed value that a load changes leaves an entry. After ten
refreshes of a fifth of the rows an index has three entries per row, and a lookup reads three rows for each that it
returns. The sweep must never remove a needed entry, use neither the primary nor the log, and cost almost nothing when
no indexed value changed.

## Options

Only the chosen ones were built.

**How to remove an entry**

- Deletes on the primary put a record per entry into the log.
- A load of tombstones from a central job needs a publish, which wins against an entry that a transaction wrote again
  after it was judged.
- A filter inside compaction, which judges at the history horizon and drops the versions up to it. The table's servers
  have horizons of their own and may have collected that position already. With a newer, leased position, the output
  cannot be installed until the horizon has passed it, and a split or a copy in the meantime discards the work.
- **Tombstones with the stamp of the position at which the entries were judged (chosen).** They are an ordinary run.
  Compaction removes them together with the versions at or below that position, once the horizon has passed it.

A tombstone at T for an entry that is stale at T is correct in any replica. Reads before T do not see it. If the row has
that value at a later position, then a transaction or a load made it so after T, and both write the entry with their own
LSN as its precedence; that includes a `keep-newer` load. So nothing coordinates a sweep with splits, moves, repairs or
the other replica, and a crash loses only tombstones. An entry whose version is at exactly T is left, because equal
stamps have no order.

**How to judge**

- A row read per entry: entries are not in the table's order, so each costs a page read.
- Sorting the table's keys and merging them with the index is exact, but needs spill files and a shuffle.
- **A Bloom filter of the keys that the rows imply (chosen).** One scan of the key and index columns serves all of a
  server's replicas of the index. At 10 bits per entry, the default memory holds 53 million; beyond that the keys are
  partitioned by hash. A false positive leaves a stale entry for the next sweep. If fewer entries pass the filter than
  rows were added to it, the two sides encode keys differently or an entry is missing, and nothing is written.

**When**

- After every load: a table scan per server, even if nothing changed.
- Exact counts need a merge of the key columns, which reads every overlapping stripe.
- **Bounds from segment metadata (chosen).** A lower bound of the entries is compared with an upper bound of the rows, so
  a compaction that has finished for the table but not for the index starts no sweep. A check is one report from each
  server. The price is delay: both maps may hold 30% of uncompacted versions, so at worst there are 1.1 × 1.3 × 1.3 = 1.9
  entries per row.

## Measurements

2 million narrow rows, 20 per indexed value, on 3 page servers; ten refreshes that each give a random fifth of the rows a
new value; then 3,000 lookups of one value from one client. Three alternating runs, on 32 cores that other work kept at a
load average of 30 to 70, so the latencies are noisy. Counts and bytes include both copies.

| | With sweeps | Without |
| --- | --- | --- |
| Index versions | 4.00 million | 12.00 million |
| Stored MB, table included | 28.9 | 59.0 |
| Row reads per lookup | 19.9 | 58.3, 58.6, 58.4 |
| Lookup median, ms | 1.06, 0.69, 1.44 | 1.36, 1.15, 2.12 |
| Lookup p99, ms | 3.7, 3.2, 5.4 | 5.7, 5.8, 11.0 |
| Page servers' CPU seconds, all 11 loads | 52.4, 52.1, 50.5 | 21.1, 19.2, 21.7 |

The sweep threads used 23 to 24 of those seconds: 0.39 µs per table row and server, more than half of it in the filter's
memory accesses. With the extra scans and compactions, a refresh in which every row changes the indexed value costs 7.8 µs
more per refreshed row. A refresh that changes none starts no scan (`tests/cluster/test_index_sweep.py`); a booking night
of 500,000 rows and three refreshes ended without a sweep.

## How it is checked

Two thirds of the cluster simulation's seeds and all of the history checker's runs sweep after nearly every load. Of three
deliberate bugs, the simulation found a skipped block of the scan in 59 of 60 seeds, and tombstones that are visible to
older snapshots in 6 of 60.

**Wrong guess:** that it would also find the third, a stamp taken at the end of the sweep instead of its start. Its values
are unique, so no stale entry ever becomes current again. `IndexSweepTest` does that throughout a sweep, and finds it.

## Cheaper sweeps

On 12 page servers the sweep threads of the benchmark above used 26.5 s, because each server built the index key of every
row of the table, and kept a sixth of them.

- A server now encodes only the index's first column, compares its first 8 bytes with its shards' bounds, and decodes the
  other columns only for the rows that pass. It uses the codec's own function: a row that is wrongly left out would lose
  its entry, and the count of current entries would not notice.
- The filter's blocks are prefetched, 32 keys at a time.

Together they took the sweep threads to 10.9 s, and the page servers from 60 to 49 s (one run each, on a busy machine, and
with the changes to compaction of the same day). Every row changes its indexed value in that benchmark, so it is 2.7 µs per
refreshed row instead of 6.6.

A shard that is large enough for a shared merge (`shared-merges.md`) is swept by one replica only. The shards of the
benchmark are not, so that gain is tested but not measured.

A table now keeps up to 25% of obsolete versions for good, and they count as rows. So an index is swept at up to 1.4
entries per row instead of 1.1: about every second refresh of that benchmark's kind.

**Not built:** having a table's merge send tombstones for the rows that it drops. Its cost would follow the changed rows
instead of the table, but it needs a shuffle between page servers, a schema in the merge, and still a sweep for what a
crash loses. Entries would also stay until their shard's turn to be merged.

## One scan for all servers

Every server that held a part of the index scanned the whole table: 128 scans of 6 billion rows at full size. Now one server coordinates a sweep. One
replica of each table shard scans it, and sends each key to the servers that sweep it. The selection by the first column, above, went with the old scan.

| `measure_growth.py sweep`, table scans | 3 servers | 12 servers |
| --- | --- | --- |
| A scan on each server | 2.9 | 11.7 |
| One for all | 1.0 | 1.0 |

Both removed 99% of the stale entries. A lost key would lose a current entry, so any failure of the scan abandons the round, and a server that restarts or
misses its renewals has no filter to finish. The keys now cross the network, compressed; those bytes were not measured.

The prototype failed 4 of its 14 restart tests. Neither cause was in the protocol.

- Three had a double free. The coordinator, its lease and its channels were locals of a coroutine, and its subtasks referred to them. A simulated kill
  destroys frames in any order. They are members of the node now.
- One waited for `index_sweeps` on a server that had swept before its restart, which resets the metric. The test now waits until the stale entries are gone.

## Not done

- The work of a sweep follows the table, not the change. `index_sweep_percent` bounds it at 10 scanned rows for each changed value, but 50,000 deleted keys
  start a sweep of a table of any size, because [reads pass their entries](bug-stale-entries-exceed-row-budget.md) until then.
  A design that was not built: a small `delete` load with the policy `replace` reads its keys' rows and carries tombstones for their entries. The publish deletes those rows whatever has happened since, so
  every entry of theirs is stale then. Map tasks would have to read page servers.
- A sweep that fails starts again from its first partition.
