# Each read of a queue's head passed a mass delete again

**Found by** a model tester of scale.

**How it showed.** After a `DELETE` of 4 million rows, and beside 150 inserts/s at the table's end, six reads of the first row took 70, 66, 64, 60, 58 and 53 requests to page servers.
Without the inserts they took 70, 1 and 0.

**Cause.** A read [stores an empty range](queue-tables.md) only if the recent versions show that no row was written there after its snapshot. They cannot show that once any later
version of the table has been dropped, which takes about 50 ms. So a long pass stored only its beginning.

**Fix.** At its first tombstone mark, a read registers the rest of the key space in `UnwrittenRanges`. Each written row then cuts that range on the side away from the read, and what remains
vouches for the read's later requests. It takes constant memory. Keeping the keys written during the read was rejected, because a busy queue would exceed any bound within a pass.

**Result.** The six reads take 70, 1, 0, 0, 0 and 0 requests beside the inserts. Behind 2 million tombstones, 16 consumers that took six jobs each made 590 requests instead of 1,809,
and their second job took at most 0.03 s instead of 0.84, in one run each on a busy machine.

**Not fixed.** The first pass still takes 0.1-0.25 s for each million tombstones, and reads that start during it repeat its remainder. Sharing one pass, or publishing a deleted range with its load, would remove that.

**Test.** `EmptyRangeReadTest.LongPassIsRememberedUpToTheFirstKeyThatWasWrittenAhead`.
