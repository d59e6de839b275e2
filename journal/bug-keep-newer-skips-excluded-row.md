# keep-newer skips a row that a large write left out

**Open.** A model tester of the history checker found it in one of the first 15 ledger histories. A script with default settings shows it in every run, for `UPDATE` and `DELETE`, and
passes with a raised row budget.

A transaction commits at C and changes a row so that a running large write no longer selects it. An extract is taken at E, and the large write is published at P, with C ≤ E < P. The
`keep-newer` load of that extract then skips the row and exits with 0, although nothing has changed the row since E. A row that was deleted and inserted again is skipped too. One that is only deleted is not.

**Cause.** The load has the row, with precedence P − 1. To undo that, the publish record writes the row's current version again, with precedence P. See [the design](large-writes-beside-transactions.md).

No option was built. They were examined in the code:

| Option | Obstacle |
| --- | --- |
| Write the row with precedence C | It must beat the load's version, and stamps are compared by precedence first |
| Give the load its snapshot's precedence, so that the row needs no mutation | An extract before P would overwrite the large write's rows |
| Refuse the `keep-newer` load: `PublishLoad` names the least C, `TableExtracts` keeps it, and `list_extract_conflicts()` adds the precedences P − 1 to P | It changes two stored types. `find_first_common_key()` cannot tell the mutations from the load's rows, so a common key of any kind would be refused |
| The publish lists the excluded keys, and page servers hide them in the load's run | The exact fix. Runs, their merges, the row cache and the archive all need that list |

**Test:** `test_keep_newer_overwrites_a_row_that_a_large_write_left_out`, which is expected to fail. `python -m faults --ledger` can report it as `wrong ledger rows`.
