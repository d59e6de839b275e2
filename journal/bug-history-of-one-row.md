# The history of one row exhausted a page server's memory

**Found by.** A model tester of resource limits.

**Effect.** Beside a window hold, or an idle transaction after an offloaded query, 8,000 updates of one row of 200 KB took a page server
beyond 1,400 MiB. Under a memory limit it was killed 39 times in 90 s, because the merge was due again after each restart.

**Cause.** `VersionCursor` returned all versions of a key at once, with their pages. Reading showed the same in three more places: a
scan batch cannot end within a key and so loaded all its stripes; streamed range reads kept every page that they passed; and a read
beside a deferred run kept every version since its publish. The idle transaction is [another bug](bug-idle-transaction-keeps-all-history.md).

**Fix.** A merge and a rewind get a key's versions about a page of each run at a time, and a shared merge may pause between those. All other
readers need one position, and the one before each deferred run. They find those versions by binary search, as row reads already did.

**Not chosen.** A merge of single versions instead of keys would need no second path, but adds a comparison of stamps to each row of every merge.

**Limits.** A segment still ends only between keys, so one row's history is one file, with a footer of about 0.6% of it. A rewind of a
split shard with a deferred run still holds a key's versions at once.

**Tests.** `LongHistoryTest`. The storage model test also passed with stripes of two pages, in which one key often fills several.
