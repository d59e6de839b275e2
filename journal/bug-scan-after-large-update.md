# After a large UPDATE, scans read the whole table row by row

**Found by** a model tester of scale.

**Effect.** After an `UPDATE` of 1% of 12 million rows, a sum took 3.1 s of the page servers' CPU instead of 0.05 s. With 600 million rows, scans took 30 s instead of 2.4 s for over three minutes.

**Cause.** Any deferred run in a batch's range sent the batch to the version cursor, which decodes whole row blocks and uses neither the column copies nor any cache.

**Fix.** The batch is planned and selected without the deferred runs. A cursor then passes only their keys. Each key is removed from the selection, its other versions are built from the
cached column chunks, and the cursor's own code resolves them. Looking the rows up in their row blocks was rejected: at 1% it would read about as much as before. The same sum now takes 0.09 s.

**Cost and limits.** After an update of every row, one run took 2.6 s instead of 2.1 s for 6 million rows. Page servers apply no bounds to such a batch, because an update may move any row into them.
A batch with too many or too large changed rows, and a table that `replace-table` has replaced, still go row by row. Each replica still rewrites the run by itself.

**Test.** `DeferredRunsTest.ScanSendsTheUnchangedRowsAsChunks`, and `ScansEqualPointReadsInRandomHistories` for the answers.
