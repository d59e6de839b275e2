# After a revert, the primary had a row that the table lacked

**Found by** a model tester of backups.

**Effect.** A `keep-newer` `update` named a deleted key while a revert of the deletion was open. A lookup by key on the primary then returned the
row, scans did not, and a child row that referenced it committed.

**Cause.** Page servers give such a key a tombstone, which beats the revert's row. The cache applied the update as having no effect, so its entry
kept the older precedence and took the revert's row.

**Fix.** The cache no longer predicts the effect of a deferred run on a key without a row: it fetches that key again. The same holds for a `delete` load,
whose tombstones [now depend on the holds](bug-revert-restores-absent-keys.md), which the cache does not know.

**Cost.** One miss for each cached absent key that such a load names.

**Test.** `test_absent_key_that_is_loaded_during_a_revert_stays_deleted` in `tests/cluster/test_revert_order.py`.
