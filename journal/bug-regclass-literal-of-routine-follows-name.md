# A regclass literal of a trigger or a parameter followed its name

**Found** by a model tester of privileges, as a `42P01` after a rename. If another table then takes the name, the literal silently denotes that one.

**Cause.** Views, column defaults and checks store OIDs, but a trigger's `WHEN` and a parameter's default stored names. An earlier fix only refused a name without its schema, so that the caller's search path could not choose the relation.

**Fix.** They use the same functions: the literals are stored as OIDs, printed as names, and block a drop. The refusal is gone. The argument of `nextval` in a `WHEN` was even resolved by the writer's
search path. It now has its schema and follows a rename, as in a default. It does not block the drop of its sequence.

**Test.** `test_regclass_default_of_a_parameter_follows_a_rename`, and `tests/sql/changed_definitions.sql`. That replaces `test_stored_regclass_name_needs_its_schema`: it puts another table of that name first in the caller's path, and
compares with PostgreSQL.
