# Four valid statements failed only above the row budget

**Found** by a model tester of large statements. Each worked below the budget, and the manual excluded none.

| Statement | Cause | Fix |
| --- | --- | --- |
| A write of an enum column without `USAGE` on the type's schema | The worker's query cast each value to the type by name | It casts to `text`, which loaders read anyway |
| An `UPDATE` of any column of a table whose unique column a cascading key references | The refusal did not look at the assigned columns | It does, for every action |
| `INSERT ... VALUES (DEFAULT, (SELECT ...))` | The worker's query kept the keyword | The query and the load both omit that column, so the loader evaluates its default |
| `SELECT INTO` | It was run as a `CREATE TABLE AS` without a text | The worker gets the text and removes `INTO` |

The known issues also said that an `INSERT` from `generate_series` fails at 50 to 100 times the budget. It did not at 5.5, 7 and 9.5 million rows, nor at nine sizes and
shapes under a small budget, so that line was outdated. A test now covers the range.

**Tests.** `test_large_write_refusals.py`.
