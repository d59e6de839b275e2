# COMMIT and ROLLBACK without BEGIN left cursors open

**Found** by a model tester of clients. In a query with several statements, a `FETCH` after `ROLLBACK` returned a row that
was rolled back, and a second `DECLARE` of the name gave `42P03`.

**Cause.** Portals were closed only at the end of a transaction block, or of the whole query.

**Fix.** `COMMIT` and `ROLLBACK` close them.

**Test.** `tests/sql/sessions/session_commands.sql`, on both endpoints.
