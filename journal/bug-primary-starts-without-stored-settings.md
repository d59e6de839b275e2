# A restarted primary ignored the values of `settings set`

A model tester of the history checker found it in two ledger histories, one of them on release 405b6710. `loads revert` exited with 1 for a load that was sealed just after a restart
of all nodes, although `load_revert_seconds` had been set before. A table that was created then got the previous `replica_count` for good.

**Cause.** Every node polls the log nodes for the values once a second. A restarted log node answers from the catalog that it knows to be committed, which can lack a recent value
until a primary has been elected. That primary served at once, with the file's values or with earlier ones.

**Fix.** The primary applies the values in the catalog of its election before it creates its engine. The poll uses the same function, which keeps the latest version of the
process, so a lagging log node cannot set them back. Other roles still poll. It adds no work to a transaction.

**Test:** `test_the_first_statement_after_a_restart_has_the_logged_value`, which failed in 5 of 5 runs before. A plain `cluster up` takes too long to show the bug.
