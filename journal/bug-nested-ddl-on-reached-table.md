# DDL in a trigger crashed the primary, or corrupted an index

**Found** by a model tester of SQL. A `BEFORE DELETE` trigger that dropped a referencing table ended the primary. `CREATE INDEX` in a trigger that a cascade fired
was accepted, and the index lacked the cascade's writes for good.

**Cause.** A statement holds the definitions of its tables. Only those in its plan counted as in use, not those that it reaches through foreign keys or truncates, and only
some DDL statements asked. `ForeignKeyQueue::add_events()` also dereferenced the lookup of each referencing table of the plan's definition.

**Fix.** A statement registers both tables of a foreign key when it queues an event of that key, and `TRUNCATE` registers its targets while their triggers run.
`DdlContext::change_catalog()`, through which all DDL goes, refuses to replace or drop a table in use with `55006`. A referencing table that was dropped before any event is skipped.

| Option | Verdict |
| --- | --- |
| All tables that foreign keys lead to from the plan | Refuses a trigger that drops the table of a deleted tenant before any row refers to it. Reasoned only |
| The tables of queued events | Chosen |

**Failed attempt.** The first check refused `CREATE TABLE ... REFERENCES` of a table in use, which PostgreSQL allows, because that replaces the parent's list of referencing tables.
A change of that list alone now passes.

**Cost.** A search in a short list for each foreign key event. PostgreSQL allows some of the refused changes, such as a comment, a rename, or a new column of a parent table.

**Test.** `tests/sql/test_nested_ddl.py` runs 32 DDL statements in each of 14 statements.
