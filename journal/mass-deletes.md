# Reads after a mass delete

A table keeps tombstones for 48 hours, for `keep-newer`, and a range read passed each of them. After 1,024 keys without a row, a read now asks the
metadata of all runs for the next key that may have one. It passes segments whose versions are all tombstones, and stripes with the new flag
`has_only_tombstones`. Range tombstones were not built: a delete load knows keys, not ranges.

**Wrong guess.** That existing column statistics identify such a stripe. A tombstone's cells count as NULLs there.

`measure_growth.py deletes`: the first `ORDER BY id LIMIT 1` after the merges, in one run each on a busy machine.

| Deleted rows | 0.3.0 | de55e42 |
| --- | --- | --- |
| 2.4 million | 193 ms | 7.0 ms |
| 24 million | 1,485 ms | 8.2 ms |

**Limits.** Until the tombstones are merged with their rows, which took 7 s here, reads are as slow as before. So they are while a snapshot keeps the rows.
Scans do not skip.
