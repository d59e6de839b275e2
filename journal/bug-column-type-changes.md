# ALTER COLUMN TYPE used the wrong context

Found by model testers of transactions and of SQL values.

`USING` looked sequences up in `public`, and now follows `search_path`. A `timestamptz` default was parsed again in the
session's time zone, and now keeps its instant. Constraints were validated after each of a statement's type changes,
which refused valid statements, and are now validated after the last.

The new test also showed that an `INSERT` read the literals of a default such as `least(now(), '2024-01-01')` in its own
time zone. They are now read in UTC, as when they were stored.

**Test.** `tests/sql/schema/type_changes.sql`.

A later model tester found that a `timestamptz(1)` default which was written outside UTC stayed rounded after its column was widened.
Only the rounded value had recorded the time zone. A new default now stores the exact value (`tests/sql/schema/type_changes.sql`).
