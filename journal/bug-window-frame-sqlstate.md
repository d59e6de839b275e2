# Invalid window frames had the wrong SQLSTATE

A model that compared errors with PostgreSQL found it. `ROWS UNBOUNDED FOLLOWING` gave 42601 instead of 42P20.

Cause: libpg_query reports errors of the grammar without their SQLSTATE.

Fix: The messages about frames map to 42P20.

Test: `tests/sql/aggregates_and_windows.sql`.
