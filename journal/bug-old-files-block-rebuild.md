# A page server that was over half full could not be rebuilt

**Found by.** A model tester of the storage fixes.

**Symptom.** After damage to its checkpoint, a server whose disk was 57% full stayed incomplete.

**Cause.** It keeps its old files until all its copies are complete, in case they hold the last copy of a row.

**Fix.** If a copy does not fit, an incomplete replica's old files go once a complete peer has exported that shard. Files
of unknown shards go once that holds for all incomplete replicas.

**Tests.** `OldFilesAreRemovedForACopyThatDoesNotFitOnceAPeerIsComplete`.
