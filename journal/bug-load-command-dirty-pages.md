# `sidedb load` could stall commits through its temporary files

**Found by.** A model that read the load's code after it had traced [stalls of a night](bug-night-stalls.md) to the flush of dirty pages.

**Effect.** The command decodes compressed files, Parquet and pipes into `$TMPDIR`, and all of that text stayed dirty in the page cache.
In a load that outlasts `vm.dirty_expire_centisecs`, the kernel flushes it at once. Such a flush of 2 GB by another program delayed a
commit by 303 ms; the stall was not timed with a load.

**Fix.** The command writes back each 256 KiB with `sync_file_range`, one request at a time. Direct I/O, as on the nodes, would fail on
file systems that lack it, such as tmpfs before Linux 6.6.

**Test.** `tests/cluster/test_load_spooling.py`. Before the fix, all 8 MB were still dirty when the command deleted them.

**Cost.** Decoding now waits for the disk, also in short loads whose pages never reached it before.
