# A hold gave a deleted row after `accept-data-loss --force`

**Found by** a model tester of holds and rewinds, on e551faa9 and on 43b5bc65.

**Symptom.** A row was deleted, and a hold was created. After a forced rewind, a scan at the held position returned that row, without an error.

**Cause.** A forced rewind keeps each shard's flushed rows, which may lack earlier commits. The earlier positions were unreadable only because the rewound server had no catalogs for them.
The first server to be rewound copied those catalogs from a peer that was not rewound yet.

**Fix.** An inexact replica records its history as collected up to the rewind's position, so every read before it fails with `72000`. No second tester has checked this fix.

**Test.** `test_a_hold_gives_no_deleted_row_after_a_forced_rewind` in `tests/faults/test_accepted_loss.py`.
