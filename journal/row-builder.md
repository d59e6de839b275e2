# One row builder

**Problem.** Transactions, loads, the DDL of large tables and the sweep of stale entries each derived index entries from a row.
Partial and expression indexes and generated columns would have needed a copy in each, and a difference of one byte makes an
entry look stale, which hides its row.

**Options.** Neither was timed.

| | Hidden stored columns for expressions and predicates | Evaluation wherever an entry is derived |
| --- | --- | --- |
| `CREATE INDEX` | Rewrites the table, and blocks it meanwhile | The existing online build |
| Storage | One more value in each row | None |
| Page servers | Need no evaluator | Link `src/sql` |
| Readers | Compare bytes | Evaluate the expression again for each entry |

We chose the second. `RowBuilder` and `IndexCodec` (`src/sql/rows`) bind the stored text with the table's definition alone. So the
result of an immutable function is now part of the stored format: changing one needs a rebuild of the indexes that call it. Enums
and user functions will need copies of their definitions in `Table`.

**What we missed.** The load driver required every map to have one entry for each record, which the first test of a partial index
found. A partial map is now compared with the entries that the map stage counted. The staging table of an index does not show
whether it is partial, so every index build has that weaker check.

**Cost.** The statement cache replaces literals by parameters, which hides whether a predicate is implied. Statements that read a table with
a partial or expression index therefore keep their literals, and are planned once for each text. Plans for each set of
parameter values would remove this cost, and would let `state = $1` use such an index.

**The engine's interface.** `EngineSession` now derives from `ReadAccess`, `WriteAccess`, `LockAccess` and `CatalogAccess`. Only the
readers of constraint checks take a narrow interface so far. `CatalogEngine` still implements the methods that it refuses.
