# A restored table was bound by the ids of another catalog

**Found by** model testers of backups and of the manual.

**Effect.** `restore --table` exited with 0, and:

- in a cluster made by `pg_dump --schema-only`, every `'shipped'` had become `'paid'`;
- a default called the function that had the source's OID;
- a default drew from the sequence that its column owned instead of the one that it had named;
- a table of an upgraded cluster kept ASCII case rules in a unique index, which admitted duplicates and later hid rows.

It also refused any table whose enum had got a label, a comment or a name since the table's last DDL.

**Cause.** The archived `Table` was copied into the target. It names types, functions and the objects of `regclass` literals
by OID, and enum values by sort key. The only check compared the bytes of `Table::environment`, a stale copy of some of those
objects. The restore in place compared type ids, which two clusters share by coincidence.

**Fix.** `rebind_table()` maps every reference before a row is loaded: column types, OID qualifiers, `regclass`, `regtype` and
`regnamespace` literals, enum literals and sequences. [table-restore-binding.md](table-restore-binding.md) has the rule. The
environment is computed from the target. If the locale or the order of labels differs, the staging table has the unique indexes
and the checks, so the load verifies them. The primary confirms under the schema lock that each dependency still exists.

`list_dependencies()` now tells `DROP`, the restore and `pg_depend` what a default or a check uses. There were three partial
lists, and that of `pg_depend` lacked the objects of literals.

**Cost.** A table whose default or check calls a missing function is refused; it used to be created with a broken
expression. Under `--as`, a default that calls `nextval` inside an expression is now lost like a plain one, with a notice. A check
that calls an SQL or PL/pgSQL function is not verified again, because loaders cannot call it.

**Test.** `tests/cluster/test_table_restore.py`.
