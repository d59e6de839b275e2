# A dump had a function before the relation of its default

**Found** by a model tester, and listed as open since. The restore of `f(x regclass DEFAULT 'public.t')` failed with
`42P01`. SideDB also refused the `CREATE DATABASE` of its own dump with `--create`.

**Cause.** `pg_depend` lacked the literals of parameters' defaults, which `DROP` did know. `CREATE DATABASE` refused
`LOCALE = 'C'` even beside the `BUILTIN_LOCALE` that overrides it.

**Fix.** `pg_depend` has these rows, and that combination is accepted. `ALTER DATABASE ... OWNER TO` is still missing,
so such a dump needs `--no-owner`.

**Cost.** None.

**Test.** `test_dump_creates_its_database_and_a_table_before_the_default_that_names_it`.
