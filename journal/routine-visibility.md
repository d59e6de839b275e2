# What a statement and its routines see

## The problem

A model tester of SQL found six ways in which functions and triggers saw the wrong rows. PostgreSQL's rule is short. A statement reads one snapshot and the writes of
earlier statements. A `STABLE` function reads the same. A `VOLATILE` function sees all writes so far, and its statements take new snapshots. A statement that
reaches a row which one of its functions has written fails with `27000`.

A write set has only the latest write of each key. Three mechanisms stood in for older ones, and none was complete:

- A cursor copied the write set at the next write.
- `OriginalRows` in the executor kept the rows that a statement replaced, but only for the tables that its own plan scanned. It took a routine's writes for the
  statement's, kept them after a rollback, and stored the locked row where the snapshot's row belonged.
- A volatile function restored its caller's snapshot, and a stable one did not.

A comparison with PostgreSQL of 37 statements with each of 18 functions, in three kinds of transaction, had 850 differences in 1,998 combinations.

## Options

| Option | Verdict |
| --- | --- |
| Extend `OriginalRows` to all tables | Each write would read its snapshot's row again, perhaps from a page server, and compute its index keys, for each enclosing statement. Reasoned only |
| Give each such statement a cursor's copy | A transaction of n statements with a trigger would copy n² / 2 writes. Reasoned only |
| A statement number and a chain of versions in each write | Enlarges every write, which stays in memory as a recent version after the commit. Reasoned only |
| **The newest open view records what each write replaces** | Chosen. It replaces all three mechanisms |

## The design

A view (`primary/rows/statement_views.h`) has a snapshot, and for each key that was written while it was the newest view, the earlier write or the fact that there was none.
A read in a view looks at it and at the newer views, so a write costs one entry however many are open. A closed view hands its entries to the preceding one. Index entries
are writes too, and need no code. Nor does a rollback to a savepoint: it restores the same row object, and an entry that is identical to the latest write counts as no write.

An entry also says whether the view's own statement wrote the key first. That tells a row that is skipped from one that gives `27000`.

A plan runs in a view if it calls a routine, writes a table with triggers or with a `CHECK` that names a user's object, or scans a table that it writes. A `STABLE` function
stays in that view, and a `VOLATILE` one leaves it for the call. So does the action of a foreign key, which is a statement of its own in PostgreSQL. Constraint checks read the
latest rows, as before.

A view makes it safe to write while the input is still read. So a statement with a volatile routine does not buffer its input, prefetch for later rows, or batch its checks of unique values.

## What remains different

- A query with `FOR UPDATE` computes its select list after it has locked the row, and PostgreSQL before. So PostgreSQL omits a row that a function of that list writes.
- PostgreSQL folds a call of an `IMMUTABLE` function when it plans a statement. That shows only if such a function reads a table, which it must not.
- A data-modifying `WITH` query whose rows are read runs to its end first. PostgreSQL runs it row by row, which a volatile function in the main query can observe.

## Cost

A statement without routines makes one virtual call for each row that it locks and one for each that it changes, which return at once. One in a view keeps about 100 bytes and
the key for each write. A statement with a volatile routine does not prefetch for later rows. None of this was timed: the machine was overloaded.

## Wrong guess

An offloaded cursor had relied on the swap of the whole write set, and would have sent later writes to the workers. That was found by reading the users of the write set.
`test_offloaded_cursor_does_not_see_later_writes` covers it.

## A replaced test

`test_copies_of_the_writes_for_open_cursors_are_bounded` expected `53200` from cursors between one-row inserts, each of which copied the write set. Those now retain nothing. It
updates all rows between the cursors instead, which retains as much as the copies did, with the same sizes and the same error.
