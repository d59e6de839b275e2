# A built-in function won although pg_catalog was last in the search path

**Found** by a model tester of SQL. With `search_path = app, pg_catalog`, `now()` ignored `app.now()`.

**Cause.** `choose_candidate()` always let a built-in overload replace one with the same types.

**Fix.** A function of a schema before `pg_catalog` replaces the built-in one.

**Cost.** None.

**Test.** The overloads at the end of `tests/sql/routines.sql`.
