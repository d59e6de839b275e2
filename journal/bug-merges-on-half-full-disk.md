# Transactions filled a disk that had no room for a whole shard

**Found by.** A model tester of the operator's tools.

**Symptom.** With less free space than a shard's size, no replaced row of that shard was collected again. Updates of a few rows filled the
disk, and statements failed.

**Cause.** The rewrite of a deferred run required room for the whole shard, even for one row, and history is kept until that rewrite.
Without such a run, the compactor kept choosing the merge of the whole shard.

**Fix.** The size of a rewrite is estimated from the number of its rows or keys, and a load whose rewrite would not fit exits with 75. After a
merge has found no room, the compactor leaves out the largest runs for 3 s. A merge that is certain to free more than half of its inputs needs
room only for its output; before, a disk with less than `memory_bytes` free never merged again.

**Failed attempts.** The first check before the seal left out the load's own rows, as a model tester of the fix showed. It now uses the
compactor's inputs and reserve. Another model tester showed that a merge of `large_merge_bytes` or more still demanded room for its inputs,
before it was offered to the other replica. Without that room it now runs locally (`PageServerSpaceTest`).
That tester also showed that the check covered only the largest shard, although all rewrites precede the merges that free the old rows.
It now adds the rows that the rewrites of all shards copy, and those of other published or prepared loads. That sum has no margin, which would demand room for a whole
table to update a quarter of it. A tester of that fix showed that concurrent checks missed each other, so those of `update` loads take turns.

**Costs and limits.** The estimate is four times the average size of a row, so an `update` of only the largest rows can exceed it. Such a rewrite
fails, removes its files and is repeated. The replaced rows in a run that does not fit stay until there is room. The check reserves nothing: other
writes can take the room before the rewrite.

**Tests.** The `DiskWithoutRoomForAShard` tests in `tests/unit/page_server/load_test.cc`. One of them had required the refusal of two-row `update`
loads; it now requires that they pass, and that one of all rows is refused.
