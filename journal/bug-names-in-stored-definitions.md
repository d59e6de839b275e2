# Defaults, views and type changes differed from PostgreSQL

**Found** by a model tester of values. After a rename, `regclass` literals in defaults and in a view's array named
another table, and `nextval('s'::text)` the old sequence. A view read `pg_catalog.pg_class` instead of the user's table.
Three type changes failed or rounded, and a column of type `interval minute` kept seconds.

**Cause.** Each had simplified a rule of PostgreSQL: which literals are resolved at definition, which conversions a
`CHECK` keeps, and what a modifier does.

**Fix.** They follow those rules. A default stores the OID of a `regclass` literal; defaults of earlier versions keep
their text.

A later model tester dropped the table that such a literal named. Literals in a `CHECK`, in an array or without a cast had
also kept their text, because only the syntax `'name'::regclass` was recognized. The binder now reports each literal's
type, so all `regclass`, `regtype` and `regnamespace` literals of defaults and checks become OIDs, and a drop searches for
them. Views already recorded the relations of their `regclass` literals.

A third model tester showed that `regtype` and `regnamespace` literals of views were still looked up by name at each use. A new view
now stores all three kinds as OIDs, by replacing only their tokens, and `pg_get_viewdef` prints the current names. Views of earlier
versions keep their text, because the `search_path` of their creation is unknown.

Resolving the literals had made a definition with `'t[]'::regtype` fail with `0A000`, where 0.2.0 refused only its evaluation. A type
that SideDB lacks keeps its name again, and so does the row type of a system catalog.

**Cost.** A new default `nextval('s'::text)` needs a session, so a load must supply that column.

**Test.** `tests/sql/schema/object_literals.sql`, `tests/sql/stored_names.sql`, `tests/sql/operand_types.sql` and
`test_loaders_apply_a_cast_through_a_wider_integer`.
