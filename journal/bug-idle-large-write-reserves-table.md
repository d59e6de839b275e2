# An uncommitted large `INSERT` blocked the other loads of its table

**Found.** By a model tester of large statements. Beside an idle transaction with a large `INSERT`, the second later load of that table waited for up to ten minutes.

**Cause.** A publish that outdates the check of a sealed load reserves the table for that load, so that it cannot starve. The idle load did not repeat its check before its `COMMIT`.

**Fix.** A large write gets a reservation only once it has requested its publish. So it repeats its check at most once more than before.

**Test.** `test_uncommitted_large_insert_blocks_no_other`.
