# An INSERT of many generated rows failed instead of becoming a load

A model tester of large writes saw `INSERT ... SELECT` from a large `generate_series` fail with `53200`, whose remedy, the scan endpoint, runs no
`INSERT`. An expected failure in the tests had a second form: `54000` for a series of 60 times the budget.

Cause: generated rows count a hundredth against the budget. So such a statement met its memory limit first, which did not start a load, or it met
the budget after it had written rows, which a load's transaction must not have.

Fix: an `INSERT ... SELECT` records whether its transaction could take a load when it began. If so, either limit discards its rows and starts it
again as a load.

Counting generated rows in full would have been simpler. But every such `INSERT` of more than 100,000 rows would then be a large write, after
which its transaction can do nothing else, and scripts that fill several tables in one transaction work today.

Cost: the primary's first attempt is wasted, and leaves a gap in the table's sequences.

Test: the two `series` scripts of `tests/cluster/test_large_statement_results.py`.
