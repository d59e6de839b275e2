# keep-newer skips a row that a large write left out

**The wrong result is now a refusal.** A model tester of the history checker found it in one of the first 15 ledger histories. A script with default settings shows it in every run, for `UPDATE` and `DELETE`, and
passes with a raised row budget.

A transaction commits at C and changes a row so that a running large write no longer selects it. An extract is taken at E, and the large write is published at P, with C ≤ E < P. The
`keep-newer` load of that extract then skips the row and exits with 0, although nothing has changed the row since E. A row that was deleted and inserted again is skipped too. So is the insert of one that is only deleted.

**Cause.** The load has the row, with precedence P − 1. To undo that, the publish record writes the row's current version again, with precedence P. See [the design](large-writes-beside-transactions.md).

These options were examined in the code, and the third was built:

| Option | Obstacle |
| --- | --- |
| Write the row with precedence C | It must beat the load's version, and stamps are compared by precedence first |
| Give the load its snapshot's precedence, so that the row needs no mutation | An extract before P would overwrite the large write's rows |
| Refuse the `keep-newer` load: `PublishLoad` names the least C, `TableExtracts` keeps it, and `list_extract_conflicts()` adds the precedences P − 1 to P | It appends a field to two stored types. At first it seemed to refuse a common key of any kind |
| The publish lists the excluded keys, and page servers hide them in the load's run | The exact fix. Runs, their merges, the row cache and the archive all need that list |

**Fix.** Every excluded row gets a mutation, even one for which the load's version happens to be right. Only the mutations have precedence P, so the check of a `keep-newer` load asks for
keys whose latest version has just that. A key that the large write changed without a correction, or that was written since, is no conflict. The publish invalidates the seals of open loads that
it may affect. The catalog keeps 128 such writes for each table, and combines older ones into a range.

**Cost.** A valid load is refused, also for a key whose correction was a real change. Beside many bookings, an extract from the time of a large write with a condition will often meet one.
A second check tried six variants. All were refused; three of them, with deleted rows, had loaded correctly before.

**Test:** `test_keep_newer_does_not_skip_a_row_that_a_large_write_left_out`, and `ExcludingWriteTest` for seals and the bound.
