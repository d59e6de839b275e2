# pg_get_viewdef failed or changed the meaning of a view

Found by a model tester of SQL values.

**Causes.** The printer could not tell a `WITH` query from a table of the same name. It hid renamed and added columns
behind a subquery, which has no primary key or row type. It left qualifiers with a schema unchanged.

**Fix.** The binder reports which names are relations and what each `*` stands for. The printer uses column aliases,
expands `*` after a column was added, and rewrites qualifiers. It still uses a subquery for a `*` over ambiguous names.

A model tester of that fix found that the positional column aliases of a join then named other columns. Its inputs now get
a subquery too, with a NULL for each dropped column.

**Test.** `tests/sql/test_view_definitions.py`.
