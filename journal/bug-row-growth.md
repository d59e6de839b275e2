# `update` loads grew a row until the primary could not read it

**Found by.** A model tester noticed that no limit refused a row of 1,080 MiB.

**Symptom.** After 24 loads of three 15 MiB values each, scans read the row, but the primary could neither read nor
delete it. The page server's memory peaked at 39 GiB.

**Cause.** A record is limited to 64 MiB, but each load may fill other columns.

**Fix.** Before it confirms an `update` load, a page server adds up the values of each large row, of the load, and of the other
`update` loads that it has confirmed. It refuses a row that would grow beyond 128 MiB, the limit of any other loaded row, or beyond a
smaller `memory_bytes`. It finds such rows by the sizes of their pages and in its memtables, so other tables are not read.

**Failed attempt.** The first check allowed up to 448 MiB, and saw neither unflushed rows nor concurrent loads.

**Costs and limits.** A server checks one `update` load at a time. A transaction may still grow the row between the check and the publish.

**Memory.** A transaction could write a row of up to 448 MiB. Each column's symbol encoder kept three times its largest value,
column copies buffered values that they never store, and a log batch outlived its flush. Without these, the peaks of a page
server with a budget of 128 MiB are, for a row of 180 MiB and in one run each:

| Work | Before | Now |
| --- | --- | --- |
| Applying, flushing and merging one repeated character, with one log node | 1,245 MiB | 558 MiB |
| The same for random text, with three log nodes | 1,638 MiB | 1,051 MiB |
| A read by the primary | 834-884 MiB | 819-890 MiB |

The rest are whole copies in messages, memtables and row blocks. Removing those needs a format that stores and sends a row in parts.
A limit on the rows of transactions was first rejected, because it refuses what the releases accept.

**The limit now covers transactions.** A model tester of the known issues took a server with budgets of 128 MiB to 1,115 MiB with one `UPDATE`. No number of
removed copies fits a row of 448 MiB into such a budget, and the documents never promised such rows. A row above the limit gives `54000`, and the changelog has the
upgrade step. The cost: a stored row above it cannot be updated unless that shrinks it below.

**Tests.** `tests/cluster/test_large_rows.py`, `test_an_update_load_that_makes_a_stored_row_too_large_is_refused`.
