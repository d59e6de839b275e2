# Testing large statements with the comparisons of small ones

**Problem.** Thirteen bugs made a statement above the row budget behave differently from the same statement below it. The comparisons with
PostgreSQL in `tests/sql` had seen none, because their tables are small, and the tests of large statements cover only what their author thought of.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| `statement_row_budget = 1` | The budget also limits an offloaded result, so every query with two rows gives `54000` and is not compared. So does each write in a block |
| The same, and the test repeats a refused statement with a large budget | The refusal has ended the transaction block by then, and queries are still not compared |
| Larger tables in the scripts | Their results would exceed the budget too, and every script would have to change |
| **`force_offload`: the budget counts as exceeded from the start** | Chosen |

With the setting, each place that offloads tries the workers first. A write that is alone in its transaction becomes a load. After a refusal the
statement runs on the primary, so a script's tables stay equal to PostgreSQL's. The cost for other clusters is one test of the setting at each place.

## What it found

It first ran after the thirteen fixes. No statement stored or returned other values, except after the sequence gaps below.

| Difference | Outcome |
| --- | --- |
| Violations lacked PostgreSQL's messages and fields | Fixed: `bug-large-write-violations-had-the-messages-of-loads.md` |
| The detail of a `CHECK` or `NOT NULL` violation lacks the whole row | Stays: a load of an `UPDATE` does not have the row. The forced run ignores that one field |
| Of several errors, a load reports another one, or another spelling of a repeated value | Stays |
| A load leaves other gaps in a sequence | Stays. `test_nested_savepoints_and_pipelines_match_postgres` compares `serial` values, so the forced run omits it |
| An offloaded cursor computes all rows at its first `FETCH` | Stays |
| An offloaded `UPDATE` or `DELETE` needs `SELECT` | Stays; it was documented |

The manual states each that stays. The scripts enclose those lines in `-- offload off` with the reason, so the ordinary run checks them as before.

**A wrong guess.** The first version made a load of every write outside a transaction block. In a pipeline the next statement then got `0A000`, as
documented for large writes. A write that another request follows now only has its rows found by workers.

**Not covered.** Tests with concurrent sessions expect row locks, which a large write does not take. `test_large_write_rechecks.py` covers those.
