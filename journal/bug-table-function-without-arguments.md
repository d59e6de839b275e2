# A function without arguments in FROM crashed the scan worker

**Found** by a model that ran PostgreSQL's regression files again. `SELECT * FROM f()` ended the scan worker for any `STABLE` or `IMMUTABLE` function of a user.

**Cause.** `is_translatable_function()` admitted every stable function without parameters, because the translator replaces `current_user` and the like by constants and refuses the rest.
It does so only for scalar calls. A call in `FROM` went to DuckDB, which called the function's synchronous entry point. A user's function has none.

**Fix.** That rule no longer covers functions that return rows, so the query runs on the row executor. 146 queries then tried each built-in function without parameters, and users'
functions of each volatility and kind of result, in the select list and in `FROM`. Only the users' stable and immutable ones in `FROM` had crashed.

**Why the comparison missed it.** The files came from the tip of PostgreSQL's branch, and an earlier line of that file crashed the installed PostgreSQL 17.10, which ended the file. A run on SideDB alone reached the
statement. The random queries had no function in `FROM` either.

**Cost.** None. **Test.** The lines of `tests/sql/client_queries.sql` from `list_sizes` on.
