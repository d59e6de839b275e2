# A missing table `public.pg_...` gave `0A000` instead of `42P01`

**Found** by a model tester of drivers, in a `regclass` literal, where release 0.2.0 gave `42P01`. Queries and `GRANT` did the same.

**Cause.** Any missing relation whose name starts with `pg_` counted as a catalog that SideDB lacks, even in a user's schema.

**Fix.** A name with a user's schema does not. One without a schema still gives `0A000`, because SideDB has no list of PostgreSQL's catalogs.

**Test.** `tests/sql/schema/object_literals.sql`.
