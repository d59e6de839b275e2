# Page servers exceeded their memory budget in three ways

**Found by.** Model testers of the storage tier and of restarts, and a model's review of the code.

**Symptom.** Resident memory grew with a table of 2 KB keys, with a read that passed large deleted rows, and with each
`setval` under an open snapshot.

**Cause.** The last key of each block is in memory, and a block held one or two wide keys. A range read kept every block
that it had passed. The catalog history kept a catalog for each record.

**Fix.** A block of keys wider than 128 bytes has the size of 32 of them. A range read frees the blocks behind it, and
returns after 64 MiB. The history keeps one catalog in 128, and rebuilds the others from their changes.

**Costs and limits.** A read of a 2 KB key takes 64 KiB from the disk. Segment metadata still grows with the stored
data, and the history with the changes since the oldest snapshot.

**Tests.** `MetadataOfWideKeysIsASmallPartOfASegment`, `RangeReadFreesTheBlocksOfDeletedRows`, `CatalogHistoryTest`.
