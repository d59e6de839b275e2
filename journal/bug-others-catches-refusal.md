# WHEN OTHERS turned a refusal into a wrong result

**Found** by a model tester of SQL. A `try_parse_date()` stored NULL for a date that SideDB refuses and PostgreSQL reads. A `DO` block committed without the `UPDATE`
that had exceeded the row budget.

**Cause.** `OTHERS` exempted only the two codes that PostgreSQL exempts.

**Fix.** It also exempts the classes of refusals, limits and node failures, and errors that carry the reason `kOwnRestriction`. An error of `RAISE` is caught whatever
its code, and so is one that the handler names.

**Cost.** An error of those classes that PostgreSQL would raise too, such as that of an endless recursion, now needs a handler that names it.

**Test.** `test_others_does_not_catch_errors_that_postgres_would_not_raise`.
