# DDL would have aborted the primary for a missing table

**Found** by a model tester of PostgreSQL's regression files, who read the code. No statement is known to reach it: 13,700 random statements that created, altered and dropped tables, views, materialized views,
enums and functions of their row types, with cycles and `CASCADE`, did not.

**Cause.** `DdlContext::get_table()` checked that its table exists. Each step of a statement changes the catalog, and a cascade can return to the table at which it began, so every caller had to prove that.

**Fix.** It returns `42P01`, and its 70 callers pass that on.

**Test.** None fails without it.
