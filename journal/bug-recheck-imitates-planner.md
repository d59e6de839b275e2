# The recheck after a row lock chose other rows than PostgreSQL

**Problem.** Under `READ COMMITTED`, a lock can find a newer version of a row. PostgreSQL runs its plan again on that version,
so the outcome depends on which subqueries its planner has merged. [Two](bug-read-committed-recheck.md)
[rounds](bug-joined-union-recheck.md) of fixes imitated those decisions in about 750 lines, and each round brought regressions.
About 5% of generated joins with `LATERAL` items still differed.

**Fix.** The imitation is deleted. `recheck_planning.cc` divides a locking query into a predicate and a list of slots:

1. The predicate has the conditions whose result is the same in every plan of PostgreSQL. If it is false, the row is skipped.
2. The slots are the inputs of everything else. If none has changed, the statement continues.
3. Otherwise the statement restarts at a new snapshot. That equals running it after the other transaction, which
   `READ COMMITTED` always permits.

| Decision | Reason |
| --- | --- |
| The restart is a plan node at the root | Cursors, portals, `COPY`, `EXPLAIN ANALYZE` and `CREATE TABLE AS` need no code. A plan without such slots has no node, savepoint or buffer |
| The node buffers the rows of the first fetch | Otherwise every `SELECT` with a change in its second row would fail |
| A restart keeps the locks, and first locks the remaining rows | Each restart then makes progress. Releasing them could starve a statement over many hot rows (reasoned only) |
| Session advisory locks and `set_config` forbid a restart | The locks are counted, so a second attempt would leak one |
| A statement that cannot restart runs the lock node's input again, with each locked table reduced to its newest row | The first version omitted a row that a load had changed, which lost rows of which both versions matched. The second gave `40001`, so a load could fail a transaction. The input runs with new node states, so each changed row repeats the uncorrelated subqueries |
| That is refused, with `40001`, if a part of the statement is volatile, recursive, or locks or writes rows | New node states would repeat its effects, or lack the working table. Sharing the old states is unsafe, because the interrupted run still points into them |
| Rejected: restart, and skip the rows that were sent | At the new snapshot, the order and the members of that prefix can differ |
| Rejected: lock all rows of a cursor at its first fetch | A worker that fetches one job would lock the whole queue |

**Wrong guess.** The first version also restarted for every `IN`, `EXISTS` and `NOT EXISTS`. That changed the results of the most common
subqueries, whose recheck in PostgreSQL depends on no plan. Those over plain tables are rechecked again.

**Tests.** `tests/sql/test_row_rechecks.py` takes two results from PostgreSQL 17: its recheck, and a run after the change. Each listed
shape must equal a stated one of them, and each generated statement either. With `SIDEDB_RECHECK_CASE_COUNT=3000`, none of 3,000 queries and
1,000 updates differed. Release 0.3.0 differed in only one of those, so the listed shapes are the stronger test.
