# An uncommitted temporary table blocked all DDL

**Found** by a model tester of the known issues. `BEGIN; CREATE TEMP TABLE ...`, by a role without grants in another database, blocked `CREATE TABLE`, `GRANT`,
`CREATE ROLE`, `TRUNCATE` and the temporary tables of all other sessions.

**Cause.** One lock serialized all DDL until the commit. It did three jobs: it kept names unique, it kept `DROP` from missing an uncommitted dependent, and it let
each transaction count its ids from the catalog's last one.

**Fix.** The names of a temporary schema belong to one session, which leaves the other two jobs.

- Ids come from a counter of the primary, so they commit in any order. The catalog now refuses only an id that is in use, and two places that took "above the last id"
  for "new" look the object up. Restores still count from the catalog, under the strongest mode.
- The lock has five modes (`SchemaLockMode`), which map to table lock modes with the right conflicts, so queues and deadlock detection needed nothing new. A temporary
  statement runs under a mode that excludes changes of permanent objects, and gives it up at its end if nothing in the session's schema depends on one.
- `CREATE TABLE AS` relied on the lock to keep its plan valid. It now locks its tables, checks the plan and then takes its snapshot, as any query does.

A stress run of six sessions with temporary tables beside two with permanent DDL had 41 deadlocks in 40 s: a temporary statement queued behind an `ALTER`, which waited
for a third transaction's DDL, which waited for the first one's table lock. Such a statement now passes waiters that cannot be granted yet.

A model tester then got `40P01` from two transactions that each had a temporary table with an enum and added a column to a table of their own. `ALTER TABLE` now takes the
stronger mode only if it drops or converts something, because its other subcommands never look at dependents. The same tester showed that `LIKE` and a temporary view had relied on the
schema lock to keep their source unchanged, so they now lock it.

**Rejected.** Rolling back a holder after another has waited for a second: two ordinary jobs with temporary tables would end each other. Holding the old lock only during
each statement and the commit: a long `CREATE TEMP TABLE AS` would still block, and a commit would wait for a migration while it holds row locks.

**Cost.** Each open transaction applies its changes again after every other one's commit. Beside 2,000 tables, 600 transactions with a temporary table in 20 or 200
sessions took 8.4 and 9.2 s of the primary's CPU time instead of 4.5 and 4.9 s, and about the same wall time (one run each, on a busy machine). A rollback no longer frees its ids before the next failover. Two transactions that were serialized can now deadlock, if each has temporary objects and then
needs a mode that the other one blocks. The mode is decided for a session's whole schema, and each temporary view counts as dependent.

**Still open.** DDL on permanent objects is serialized, and `DROP ROLE` waits for every transaction with temporary DDL.

**Tests.** `tests/sql/test_temporary_object_locks.py`.
