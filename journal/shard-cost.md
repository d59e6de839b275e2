# The cost of a shard

Four tasks of a page server worked on every replica at a fixed rate. Their gains were measured only together.

| Task | Now |
| --- | --- |
| Reports, every 250 ms | The estimates of a replica are kept until its runs change |
| The search for merges | 256 replicas in each poll instead of 1,024 |
| Checkpoints, every second | A periodic one waits until time and other writes have earned its size, unless the catalog has changed |
| Flushes by age | Replicas that keep being written are flushed less often, if there are hundreds. A memtable with one version does not count as such |

`measure_growth.py shards` and `tables`, one run each on a busy machine. The first two columns are the page servers' costs for 180,000 updates in 90 s.

| | 11 shards | 5,970 shards | Restart with 10,000 tables of one row |
| --- | --- | --- | --- |
| 0.3.0 | 24.0 s, 15.7 MB | 103.3 s, 376 MB | 15.0 s |
| Postponing all flushes and checkpoints (de55e42) | 26.2 s, 15.1 MB | 38.7 s, 20.7 MB | 34.6 s |
| With the exceptions above | Not repeated | 34.5 s, 19.9 MB | 8.4 s |

**Wrong guess.** That postponing is free. A restart replays the catalog changes since the checkpoint and flushes every written replica, each in time
proportional to all replicas. That still holds for thousands of shards under writes, whose restart was not measured.

**Restarts.** A profile of one with 10,000 tables showed two serial parts on each server. It read the footers of 6,300 small segments one after the other, and then flushed 500 replicas, each
with two copies of the list of all replicas and a sync of its own. Four threads now open the segments, and up to 256 small memtables share their two changes of the list.

| Alternating runs from one directory, at a load average of 80-150 | Restart, s | CPU time of the three page servers, s |
| --- | --- | --- |
| 405b6710 | 11.7, 12.4, 8.0 | 9.4, 9.6, 7.6 |
| 6d1107d5 | 6.1, 9.5, 8.5 | 6.9, 6.2, 6.2 |

The two changes were measured only together, and not on a quiet machine, so 5 s is not shown. In the profile, status requests and reports took half of the apply loop, because each visits all replicas.

**Merging shards is not built.** The segments of a split's child also hold rows of its siblings, which those may have deleted since, so joining two lists
of runs would restore deleted rows. Each run first needs a key range of its own.
