# A range read over a frequently updated row stopped all reads

**Found by.** A model tester of the storage tier.

**Symptom.** After some thousand updates of a 3 KB row, `ORDER BY id LIMIT 3` timed out, and kept both replicas' read
loops busy long afterwards.

**Cause.** The cursor read every stored version of a key, and the asynchronous reader restarted for each missing block
and searched its blocks linearly: cubic time, with no end after the caller's timeout.

**Fix.** Point and range reads find their version by binary search over the key's blocks, in both directions. A read
that has restarted 40 times or fetched 8 MiB moves to a thread, where it is dropped if it has been queued for 10 s.

**Tests.** `ShardViewTest.ReadsLoadFewBlocksOfAFrequentlyUpdatedRow`.
