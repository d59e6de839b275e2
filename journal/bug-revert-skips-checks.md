# A revert restored rows that violated a CHECK

Never released. A load replaced the rows that had a NULL, `ALTER TABLE` added `CHECK (v IS NOT NULL)`, and `loads revert` brought the NULL back. The same happened with
the constraints of a domain. Running a revert after each of 15 kinds of DDL found it.

**Cause.** The constraint stage skips a check whose columns are all in the input, because loaders evaluate it on each record. They did so only for files and queries.
A revert uses the row copier of DDL, whose staging tables have no checks.

**Fix.** The row copier evaluates the checks of its target. A revert omits them if the table's definition is older than the load: it has admitted those rows, and a
`NOT VALID` check must not prevent the revert of a load that deleted its violations. Sending the checks to the constraint stage would have been one line, but
that stage reads every restored row again.

**Tests:** `test_revert_checks_a_check_constraint_that_is_newer_than_the_load` and the next one in `tests/cluster/test_revert.py`.
