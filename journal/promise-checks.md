# Independent checks of the promises

These checks share no checking code with `tests/faults`, and their author wrote none of the product. They ran on one heavily loaded 32-core machine.
**The last commit checked is e4588582.** Retention holds, the row builder, partial and expression indexes and generated columns came later.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| An acknowledged commit survives a minority of log nodes and one page server | Fault histories | No violation |
| A load is atomic, applies at most once, and leaves nothing after a crash; `keep-newer` keeps later commits | Fault histories, bug cases | No violation |
| A scan sees exactly its position; a page server returns no stale row | Fault histories | No violation |
| Isolation levels, constraints, sequences and grants hold across failovers | Fault histories | No violation |
| Commit p99 stays within twice its idle value | None | Not checked |
| The gateway repeats no statement and commits no partial transaction; `40001` means rolled back | Gateway histories | No violation |
| A gateway session keeps its role and settings | Gateway histories | **Broken**, finding 5 |
| A large write is atomic, loses no concurrent update, and leaves nothing after a cancel, rollback or failure | Gateway histories | No violation |
| Offloaded statements and materialized views have PostgreSQL's results and privileges | Comparison | **Broken**, findings 1 to 4 |
| A switchover that fails changes nothing | Seen by chance | **Broken** once, finding 6 |

## Runs

**Fault histories** replay transactions, loads of all modes and scans against a model. The faults are kills, pauses, partitions, full disks, and emptied,
restored or damaged directories.

**Gateway histories** have 8 short writers: blocks, savepoints, read-modify-write at two isolation levels, prepared statements and pipelines. Beside them run large
`UPDATE` of the same rows, `INSERT ... SELECT`, `CREATE TABLE AS` and `REFRESH`, some canceled or rolled back. The table has 1,220 rows, and the row budget is 500.
Each write but a refresh has an id, which must be stored once if it was acknowledged and never if it failed. Readers on both endpoints check atomicity. The faults are
kills, pauses of the primary and switchovers.

| Commit | Run | Operations | Faults | Wrong data |
| --- | --- | --- | --- | --- |
| 2aa65149 | Fault histories, seeds 2, 3 and 4, 120 s each | 150,575 | 140 | None |
| e4588582 | Fault history with membership changes, seed 6, 60 s | 11,980 | 24, with one added node | None |
| 2aa65149 | Gateway history | No result | | |
| 22e884f6 | Gateway histories, seeds 1 and 2, 30 s each | 19,127 | 23 | None |
| e4588582 | Gateway history, seed 1, 25 s | 8,055 | 11 | None |

The first gateway history hung before any node was killed. The likely cause is the recorder, whose blocking `get_result` call stopped its other Python threads. With
polling, and on later commits, the hang did not recur.

**The comparison** ran 20 scripts on PostgreSQL 17 and on those three commits, four at a time. They combine large statements with savepoints, uncommitted DDL, roles,
constraints, casts, cursors and snapshots. Running them concurrently exposed finding 1.

**Cases of earlier bugs** on 2aa65149: 109 of 112 pass. Two did not run, because they need an earlier release's executable: an old executable on an upgraded log, and a
released cluster file. The case of a large catalog at a failover could not bind its own proxy's port, and ended with an error again on e4588582. The four cases of
retries and wrong results pass on both commits.

## Findings

| | Bug | State |
| --- | --- | --- |
| 1 | The next new object replaced a committed large `CREATE TABLE AS` table, or changed its privileges | [Fixed](bug-loaded-table-id-reused.md) in 22e884f6; rechecked |
| 2 | An offloaded `UPDATE` or `DELETE` read a `WITH` query of the target's name as the target, and wrote wrong rows | Refused with `54000` since 7028e309; rechecked |
| 3 | `currval` and `lastval` after a large `INSERT` returned the value of an earlier one | Fixed in d9ae3d84; not rechecked |
| 4 | An offloaded query after DDL in its transaction failed with a false `40001` | Fixed in 7028e309; rechecked once |
| 5 | The administrator's gateway session is closed at a change of the primary after `SET ROLE` or `SET SESSION AUTHORIZATION`: `22023`, the role "does not exist" | Open: `test_a_session_of_the_administrator_keeps_its_role` |
| 6 | A switchover 0.7 s after the standby's start restarted the primary, which won the election again; exit code 75 | Open, seen once, no test |

## Never tested

- **Short transactions on resumed sessions.** The short writers used `SET ROLE`, so finding 5 closed them, and only the large writers and a reader were resumed.
  Repeat the gateway histories first once it is fixed.
- A large `DELETE` under faults: a mistake in the recorder never chose one. It was only compared with PostgreSQL.
- Everything after e4588582, above all large writes on tables with generated columns or partial and expression indexes.
- `READ COMMITTED` restarts, write flow control and seals across replica changes, except as the histories happened to reach them.
- Large statements at the default row budget, in pipelines or beside scans at earlier positions; ambiguous `--since` timestamps; rolling upgrades.
- Latency, memory, lost unsynced writes, stopped clocks, simulations with new seeds and sanitizers.

## Check of 945b5009

No violation in 78,002 operations under 54 faults (seed 2718, no gateway histories). These findings are open and have no tests:

- The README's two wrong results of `--max-errors`.
- Two CRLF files are refused: text whose first record has an escaped LF, and CSV whose skipped title ends with LF.
- `SplitsOfAnySizeCoverEachRecordOnce` no longer covers LF, and `test_row_rechecks.py` lost its case of an `UPDATE` beside an unrelated load.
- With `log_membership.patch`, `accept-data-loss` during a change can reuse a configuration number (from reading). Its model check from 3 to 5 voters ran out of memory.
