# Cursors, portals and the other known differences

## The problem

`docs/compatibility.md` listed differences from PostgreSQL that returned other rows or left other data. Each had been
judged rare. Read together they had three causes:

1. The executor pushes rows and cannot stop halfway, so a cursor, a portal with a row limit and a `WITH` query ran to
   their end. A JDBC worker with `setMaxRows(1)` and `FOR UPDATE SKIP LOCKED` locked the whole queue.
2. A write set has one version per key and no statement number, so a statement could not tell earlier writes of its
   transaction from later ones.
3. DDL did not record, or did not lock, something that PostgreSQL does: a view's readers, the primary key under a view's
   `GROUP BY`, the age of an index, the types of a check's literals.

## Options for suspended queries

| Option | Verdict |
| --- | --- |
| Refuse cursors and row limits on queries that lock | Breaks released programs, and the queue pattern is a common one. Reasoned only |
| Compute the candidates at once, and lock them as they are fetched | The recheck and the select list may have subqueries, which need the old snapshot anyway. Reasoned only |
| A statement number in every write | Makes each write larger and each read of an own write a chain, for a rare case. Reasoned only |
| Suspend the plan, and copy the write set at the first write after that (chosen) | A transaction without an open cursor pays one null check per write |

`PlanIterator` suspends the producing coroutine inside its row consumer. The first idea, a direct transfer between the two
coroutines, is unsound here: a `Task` runs its callee inline, so the producer's callers are still on the stack and not yet
suspended. The consumer is therefore resumed by the loop if the producer had to wait, and by a plain return otherwise.

The same class makes a volatile or recursive `WITH` query lazy.

## The other decisions

| Difference | Decision |
| --- | --- |
| `REPEATABLE READ` inserts a key that was deleted after its snapshot | PostgreSQL then shows two rows with one key, which a map cannot. It is `40001` |
| `FOR KEY SHARE` returned the newest row | It keeps the snapshot's row unless it had to wait, or a unique key changed |
| The primary key under a view's `GROUP BY` | Found by binding the dependent views before and after the drop, so views of format 1 need no new field |
| Literals of a check after a type change | The check is first rewritten in the normal form that `pg_get_constraintdef` prints, as PostgreSQL does. Without a rule for it, `0A000` |
| A foreign key to columns with two unique indexes | One appended flag per index. The random schema test no longer skips the case, and 60 seeds pass |
| `nextval` after an uncommitted `ALTER SEQUENCE` | A private position would overwrite what loads reserve meanwhile, so a value that depends on the change is `0A000` |

## The search for more

`tests/differential/isolation_specs.py` runs PostgreSQL's isolation specs on both servers. It found one more difference in
rows: `nextval` did not wait for an uncommitted `ALTER SEQUENCE ... RESTART`. Sequences are now locked as tables are.
