# CREATE INDEX beside a join of its table ended the primary

A model tester of the history checker found it, in the ledger's ninth history: the primary died with SIGSEGV in `SearchEstimator::compute_row_count()` while no
fault was active. Release 405b6710 has the same code. Four sessions with joins, beside a loop of `CREATE INDEX` and `DROP INDEX`, crashed one run of three within 30 s.

**Cause.** `choose_plan_variant()` fetched the tables' statistics, checked that their plan was valid for the session's catalog, and then asked the session for its catalog again to
plan the variant. Each such call takes the newest catalog, and a reader's lock does not block `CREATE INDEX`. So the planner estimated an index for which the statistics had no element.

**Fix.** The check and the planning use one catalog. The caller already plans again if that catalog is outdated afterwards. It costs one copy of a shared pointer for each statement that uses statistics.

**Test:** `test_planning_beside_ddl.py`, which crashed the earlier executable in 5 of 5 runs. Five attempts before it hardly ever did: a text query is prepared anew after its lock wait, which
leaves a window of microseconds. Only a prepared statement with literals is parsed again between the two calls.
