# Open cursors copied the write set without a bound

**Found** by a model tester of transactions. Alternating `DECLARE` and `INSERT` took the primary far beyond its budget.

**Cause.** Each cursor keeps a copy of the writes before it, and a sole transaction may have any size.

**Fix.** Several copies may take at most `memory_bytes` together. The write that needs another one fails with `53200`.

**Test.** `test_copies_of_the_writes_for_open_cursors_are_bounded`.
