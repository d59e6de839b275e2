# The position of `--since TIMESTAMP`

Code: `src/log_node/record_times.cc`.

The primary kept the times of its own records in intervals of 128 us to 4 s. For an earlier term it had only the
controller's mark of every 10 minutes. It rounded down, so `keep-newer` kept writes that preceded the extract.

| Option | |
| --- | --- |
| A time for every commit of 48 hours | 5 billion entries at 30,000 commits/s |
| The primary logs its intervals periodically | Loses those since the last such record in a crash, and every record changes the catalog on all nodes |
| Every record has its time, and log nodes index it (chosen) | 8 bytes per record. Log nodes already parse each record, and the primary's commit lock no longer covers the index |

The index has three levels of 180,000 intervals: single microseconds, milliseconds and seconds. An interval has the times
of its first and last record, so a lookup knows whether its answer is exact, and the load is refused if it is not. The old
intervals were powers of two. Decimal ones never contain a whole second, which is what people and schedulers write, so
those times stay exact for all 48 hours under any load.

Checkpoints store the level of seconds. A restarted node rebuilds the finer levels from the log that it still has.
