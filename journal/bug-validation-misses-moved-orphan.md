# VALIDATE CONSTRAINT missed an orphan that changed its key

Found by a model tester of transactions.

**Cause.** The validation read the children at one position and the parents at the newest. It excused a child without a
parent if that child had left its key since.

**Fix.** A missing parent is looked up again at the children's position, and that decides.

**Test.** `test_validation_finds_orphan_that_changes_its_key`.
