# Suspected bugs in SQL that had no script

Model testers had seen each once, or read it in the code. A model then tried to reproduce them.

| Suspicion | Outcome |
| --- | --- |
| Notifications of concurrent commits are out of order | [Real, and fixed](bug-notifications-out-of-commit-order.md) |
| `ALTER COLUMN TYPE` is accepted on a trigger's column | [Real, and fixed](bug-collation-change-keeps-expression-index.md) |
| Object ids have no guard | [Real, and guarded](bug-object-ids-without-limit.md) |
| A column can use an enum of a schema without `USAGE` | Already refused, by `CREATE TABLE`, `ADD COLUMN` and `ALTER TYPE`. [`%TYPE` was not](bug-copied-type-ignores-schema-usage.md) |
| `privileges.sql` of PostgreSQL's regression suite loses a connection | Not reproduced, on 6d92323e or after these fixes |
| A deadlock takes 5 s to detect beside savepoint rollbacks | Not tried. It costs only time |
| A data-modifying `WITH` ends before the main query starts | So it does. PostgreSQL's manual calls the order of these parts unpredictable, and only a function or trigger can observe it. It is now a documented difference, not a known bug |

## PostgreSQL's regression files

13 files of the branch `REL_17_STABLE`, on privileges, routines, triggers, keys, enums, row types and views, ran without the suite's setup files, so many statements failed on both servers.

| On the primary | 6d92323e | cfea0b89 |
| --- | --- | --- |
| Equal | 3,886 | 3,895 |
| Internal errors | 5 | 0 |
| Wrong | 45 | 37 |

Of those 37, 2 are statements that crashed the reference, which is older than the files; 6 are the text of `pg_get_viewdef`; and 4 ask whether a table was rewritten. In the others SideDB succeeds where PostgreSQL fails.
It allows an enum label before its commit, ignores `plpgsql.extra_errors`, resolves the types of variables only when a function runs, and accepts a repeated option of `RAISE`. One call of a variadic function passes
although its `anyelement` and `anyarray` arguments disagree. None of these was fixed.
