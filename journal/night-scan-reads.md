# The disk reads of scans and merges in the night

A diagnosis and a design, followed by [what was built](#what-was-built).

The targets are 25 ns and 1 disk byte per scanned row, and 5 µs and 600 disk bytes per refreshed row with its merges.

## Scans

**Set-up.** 4 million shipments with two unmerged refreshes, 3 page servers, 8 scan workers and 40 analysts, without bookings or loads. Page servers cache 40
bytes a row, which is about what the night's index leaves them, and workers 11. The 32-core machine was busy with builds, so only CPU and bytes are comparable.
A preloaded library slowed each server's reads to a fixed rate, with 32 KiB added to each request. One run each, before footers were loaded on demand.

| Case | Workers / servers, ns a row | Disk bytes a row | Mean read |
| --- | --- | --- | --- |
| Warm, disk not slowed | 19.0 / 5.0 | 0.25 | 39 KiB |
| 60 MB/s a server, seconds 6 to 16 after a restart | 19.8 / 5.9 | 0.33 | 41 KiB |
| 30 MB/s, the first 480 queries after a restart | 25.3 / 8.2 | 0.76 | 54 KiB |
| 15 MB/s, seconds 16 to 26 | 45.9 / 48.5 | 12.3 | 102 KiB |

- **Warm scans already meet both targets.** The wrong guess was that the columns' not fitting into the cache causes the night's 4 bytes a row.
- **The cost is the filling of the cache, divided by few queries.** One fill reads about 110 bytes per stored row. A night fills the cache at its start, after each
  refresh and after its merges, which by calculation is 290 bytes per table row. That is 1 byte per scanned row only from 290 queries on.
- **Narrow queries wait behind wide ones.** In the third case, the slowest runs of queries 1 to 4 took 8 to 10 s, although each reads at most a twelfth of query 5's bytes.
- **Two fifths of the charged disk time went to the fixed cost of requests** in that case: 26,470 reads of 54 KiB.
- In a profile of the first seconds after a restart, the kernel spent 19% of the scans' CPU on zeroing new pages. The warm profile is flat: no function has over 4%.

| Next step | Expected gain, by calculation |
| --- | --- |
| Give the disk slot to the waiting batch with the fewest bytes to read, with ageing, and estimate the overlapping batches again after each read | Narrow batches wait for one wide read instead of all, and batches of the same keys run before their columns leave the cache's window |
| Read a small run's column copies together, and continue a copy's read to 128 KiB | About half of the requests |
| Fill the cache from uploads and merges, on the replica that scans use | 180 of those 290 bytes. Columns without a copy need the footer, so a receiver must hold a whole segment |

**Rejected.** Caching a bitmap of matches for each `LIKE` pattern would remove query 5's reads. But the workload varies its literals so that no result is reused, and
such a cache would profit from its having only four variants.

## Refreshes

By calculation from [the compaction policy](compaction-policy.md): a refreshed row costs about 280 bytes until its publish. A merge of a shard with `s` obsolete rows per
live one reads 90 (1 + s) and writes 234 bytes per live row, so it costs (324 + 90 s) / s per refreshed row, without the index.

| Obsolete at the merge | Mean obsolete | Bytes per refreshed row |
| --- | --- | --- |
| 60%, as after the night's three refreshes | 20% | 910 |
| 70%, the most that the default budget allows | 25% | 830 |
| 140% | 60% | 600 |

So 600 bytes need a table that is 60% larger, and scans that read 60% more. A single night could show 600 by leaving half of its shards unmerged, which only
moves the work to the next night.

One part is avoidable. With about four shards of a table on each server, each server needs to merge three to meet its own budget, and a merge serves both replicas. So nearly all shards are merged
where 58% would do. An order of shards on which all servers agree, with a budget for the whole table, would reach the second row.

## What was built

**Set-up.** Nights with `disable_isolation=1` and their data on tmpfs, on a 32-core machine with a load average of 30 to 150, one run each. Full size is 20 million rows, 12 page
servers, 40 workers and 12,000 transactions/s; quarter size is 5 million, 3, 10 and 6,000. A preloaded library logged each read. The `scanned_rows` metric, which is the divisor
here, leaves out the rows that page servers filter, so all of query 5's. Only bytes and counts are reliable.

**Wrong guess: bytes.** Unpaced, scans read 0.9 to 1.1 bytes a row before any change to their reads. But on a quiet machine the transactions' p99 follows the number of disk requests,
and four fifths of the scans' requests were below 32 KiB. Query 5's wide columns fill the cache, so each pass reads the narrow columns again, one request for each column and segment.

| Quarter size | Requests per million scanned rows | Disk bytes a row |
| --- | --- | --- |
| One request for each column | About 20, in a run that took twice as long as the others | 0.86 |
| **One request for the required copies within 128 KiB of each other** | 10.1 | 0.59 |
| Also extending each request to 256 KiB, over the columns of other running scans | About 7.6 | 1.63 |
| The second row, with high cache priority for the narrow columns of small segments | 8.9 | 0.73 |
| Both additions | 9.3 | 2.03 |

A full cache drops the extra columns before their scans arrive, so the third row mostly reads bytes twice. The priority only moves the misses to the wide columns. The second row
is a prototype of the committed code, which was not measured again. A faster run shares more passes, so a part of its gain over the first row is not its own.

**Filling the cache from uploads and merges was not built.** The cache is full throughout, and the old segments are in use until the publish or the end of the merge. New columns would
displace columns that are needed sooner.

**CPU.** Profile samples of 5 ms per billion scanned rows, at full size. Unchanged functions took about 15% less in the second run, so smaller differences are noise.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| A memtable's keys are looked up in the key filters and pages of settled runs, instead of merging each page that they may touch | The key merge on page servers | 290 | About 110 |
| `LIKE` runs shift-and on symbol codes instead of decompressing its candidates, and a thread keeps the tables between batches | String filters on page servers | 520 | 430: no clear gain |
| One AVX-512 kernel unpacks, selects and widens integers | Unpacking on workers | 400 | 280 |
| [The lookup join](lookup-join.md), in a third run | The exchange and the join | 590 | 420 |

Page servers went from about 11 to 8.5 ns a row on their scan threads. The workers remain at 30 to 33, so **25 ns for both is missed.** The `LIKE` change was expected to save three quarters.
Its loop over a string's few codes costs about 15 ns, probably in one mispredicted exit and one cache miss, which decompression also paid. Testing 16 strings at once is the next step.
After that the workers' largest costs are the cache misses of query 3's 100,000 groups, and the event loop that parses batches, at a sixth of their CPU.

**A space budget for the whole table gained nothing.** In `bench/experiments/table_wide_merge_budget.patch`, a server asks the table's other servers before a reclamation, and defers it if the
table meets its budget without it. In one night each, at full size with one analyst, merges wrote 1.82 GB with it and 1.72 GB without, and a row finally took 149 bytes against 143. The estimate
above was too high: the existing policy rewrote at most three quarters of the table there. The first night also took 85 s against 53, which may have caused more small merges; that was not traced.
The patch's cluster test passes without the patch too. So a refreshed row still costs about 900 disk bytes with its merges.

## Five small changes

**Set-up.** 10 million shipments with one unmerged refresh, 6 page servers and 20 workers on tmpfs, with `disable_isolation=1`, six analysts and no bookings. The load average
was 40 to 120, and the same executable's CPU per row varied by a factor of two within a minute. So the changes were **not timed**. The table has profile samples of 72 queries of the mix,
from one run each, with the second run scaled so that three unchanged functions are equal. The first run had 54,400 samples in all.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| `LIKE` tests up to 32 codes of a string at once, for all of a page's strings before it branches on any | The substring screen | 2,530 | 1,660 |
| A lookup table whose keys have no gaps is sorted by key, so a probe needs no index | `find_rows` | 820 | 100 |
| The interner prefetches its array and keeps its members in registers | The integer interner | 2,080 | 1,620 |
| Short strings of an exchange are built with two masked loads | `decode_strings` | 450 | 60 |
| The states of many groups are prefetched | `update_groups` and `update_states` | 1,770 | 1,490 |

That is 5% together, so **25 ns is still missed**: the mix cost 41 ns a row before. No function of ours now has over 3%. The kernel has a fifth, mostly for switching among the threads of 27 nodes and zeroing pages.

- **Wrong guess: the loop's exit.** Half of the samples of `screen_strings` were one load, which waited for two narrower stores of an argument that was passed by value.
- **Gathers over 16 strings** were not tried: a string has about ten codes, and each step would need three gathers.
- **A dictionary in the broadcast** was not built. After the fourth row, decompressing and interning the voyages' strings is about 1% of the mix.
