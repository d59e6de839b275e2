# A backup checkpoint exhausted one loader after another

**Found by** a model tester of the limits.

**Symptom.** After 128 MiB of log in rows of two integers, the loader that wrote the checkpoint grew to 1 or 2 GiB with a budget of
256 MiB. Under a memory limit it was killed, and the archiver sent the same request to the next one.

**Cause.** The replay kept a hash entry with two strings for each key, about 200 bytes for a mutation of 16. The distance between
checkpoints ignored `memory_bytes`. A restore used the same structure.

**Fix.** `LoggedEntries` has one buffer of 8 MiB for all tables. When it is full, each table's entries become a sorted, compressed run in memory,
in the format of a layer, and the existing merge of layers combines the runs. Rows that do not compress still take their size, so the
distance between checkpoints is at most half of the smallest loader's `memory_bytes`.

| 7.4 million rows, budget 256 MiB | Peak of the loader |
| --- | --- |
| Before | killed at 800 MiB, and so was the second loader |
| After | 196 MiB |

| Option, not built | Why not |
| --- | --- |
| Only shorten the distance | At 12 bytes of memory for each byte of log, it needs 12 times the checkpoints. A table gets a new full layer after 128 of them |
| Write each run as a layer of its own | The same growth of the layer count |
| Spill the runs to the loader's disk | A full disk would then stop checkpoints and expiry, and the restore command has no such directory |

**Cost.** Each entry is compressed twice. Loaders with less than 256 MiB cause more checkpoints.

**Not bounded.** A log object is decoded whole, so one transaction takes about three times its size.

**Tests.** `tests/cluster/test_backup_limits.py`, and `tests/unit/archive/logged_entries_test.cc` for the order of entries across runs.
