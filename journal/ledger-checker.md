# Checking large statements in a history

Code: `tests/faults/ledger.py`, `checker/ledger_order.py` and `recorder/ledger_*.py`.

**Problem.** The history checker orders each row's versions by what a write says it replaced. A large statement has no `RETURNING`, and its result depends on two points that no client sees:
its snapshot selects the rows, and its commit decides their values.

| Option | Verdict |
| --- | --- |
| Each row has the list of its writers | A large `DELETE` erases the evidence, and row counts stay unchecked |
| Read every position through a window hold | It trusts the scans under test, and the hold changes what merges do |
| **Search for one order over the states of a small table** | Chosen. A load, revert, copy, export or restore is then one function of the state |

The table has 240 rows, and the statements a row budget of 20. Each short transaction counts itself in row 0, so every whole-table read names its transaction. The search follows the clock, and applies a
running write only when some operation ends. A history of 3,400 operations takes 0.4 s, and 6 s with two overlapping statements of unknown outcome.

- **Snapshots belong to paths.** The first version let a statement take its snapshot from any visited state. With two unknown statements that gave 5,634 selections, and the check had not ended after 8 minutes.
- **An unknown outcome gets an end.** The client terminates its former session and commits a transaction. The write must not appear after that, which a load that outlives its primary would.
- **Large statements rarely commit during faults.** In the first run 13 of 67 did, so the injector now waits for two before most rounds.
- **One false alarm.** A `DELETE` within the budget removed a row that a revert had replaced after its snapshot. The model took the new origin for another row, but a load updates the rows that it replaces.
- Within the budget, `READ COMMITTED` rechecks a row when it locks it, and the model at the commit. A row that leaves the predicate and returns in between could be a false alarm. None was seen.

CI runs only the falsified histories. The shortest run with faults takes a minute.
