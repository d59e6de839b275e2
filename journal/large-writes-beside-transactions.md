# Large writes beside transactions

Code: `src/primary/publish/load_corrector.cc`, `correction_writer.cc`, `src/primary/offload/row_recheck.cc`.

**Problem.** A large `UPDATE` or `DELETE` is a load of values that were computed at a snapshot S. If a transaction changed one of its rows
before the publish P, the statement failed with `40001`. Under steady bookings that is every attempt.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Repeat the statement | It never converges |
| `replace` or `keep-newer` | Each loses one of two increments of a row |
| Lock the changed rows, and write them in the publish's transaction | They are the hottest rows, and there are tens of thousands. Bookings would wait for all of it |
| Page servers evaluate `SET` when they resolve the run | They have no schema and no evaluator, and an error would come after the commit |
| Evaluate every row that changed after S, whether or not the load has it | No probes, and a serial order at P. But a `DELETE` would remove rows that were inserted after it had returned |
| The load has precedence S, and only differing rows are written | A later `keep-newer` extract between S and P would overwrite the statement's result |
| **The primary corrects the load's changed rows, in the publish record** | Chosen |

## Design

- The primary follows the commits after S and keeps each written key's last row. After the seal it probes which of those keys the load has:
  in sorted batches for the backlog, and on the foreground path for the last few.
- For those keys it evaluates `WHERE` and `SET` on the last row, as PostgreSQL's recheck does. If the load's row differs from the result, the
  result becomes a mutation. A booking that changed only other columns needs none, because an `update` load merges columns.
- The mutations go to the log as the parts of a large transaction, in rounds, and the publish record commits them. A hot key can be in several
  parts; the memtable already kept the last version of one LSN. The hold has only what changed since the last round.
- The load's rows get precedence P − 1, so that the mutations win, and everything else is ordered as before.
- No row is locked, so the row cache cannot learn of the mutations in the usual way. They are treated as part of the load instead: an entry that
  applies the publish looks its key up in the corrections, and misses if they have been freed. Range reads already go to page servers after a publish.
- Corrections add index entries and remove none, because a later round may need the entry again. Readers verify entries after any load.
- Loaders check constraints at S, not at the seal. There a `CHECK` would combine an outdated loaded value with a row's newer columns, and could fail falsely.

**Joins, subqueries and volatile functions** cannot be evaluated without workers. Their values stand if the columns that the statement reads
from its target are those of S, which costs one read for each changed row. Otherwise the statement fails, as before.

**Left at `40001`:** `REPEATABLE READ`, as in PostgreSQL; a changed primary key, which PostgreSQL follows; and a statement that assigns a column of a unique
index or foreign key, or deletes from a referenced table, whose checks need locks.

**The row count** is known only at the commit. An implicit transaction commits before its `CommandComplete`, which is then exact. In a block it is
that of the snapshot, less the rows that were already found to be deselected.

**Wrong guesses.** The check of later commits began at the seal, as for other loads. With no record after the seal it did not run, so the changes between S and
the seal were overwritten; the existing test of concurrent increments found that before the change was merged. A cached tombstone told `keep-newer` from other loads by a precedence below the visibility, which P − 1 also has. It has a flag now.
