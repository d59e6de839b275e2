# A role with MAINTAIN could run its own function as a view's owner

**Found** by a model tester of the SQL fixes, just after `MAINTAIN` was made to allow `REFRESH`. The owner's function read
`rates` without a schema. The maintainer created a temporary view `rates` over a temporary function, and that function
reported a row of the owner's private table in an error message.

**Cause.** The refresh had PostgreSQL's path, `pg_catalog, pg_temp`, so the name resolved in the maintainer's temporary
schema. PostgreSQL 17 does the same, but cannot populate such a view for its owner either, so hardly any exists there. In
SideDB the view works for its owner.

**Fix.** The session has no temporary schema during a refresh without ownership. That also covers a function with its own
`SET search_path`, where the temporary schema would come first.

**Cost.** Such a refresh fails if the view's functions need the session's temporary objects.

**Test.** `test_refresh_ignores_the_temporary_views_of_a_maintainer`.
