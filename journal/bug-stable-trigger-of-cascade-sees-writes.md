# A STABLE trigger of a cascade saw its statement's writes

**Found** by a model tester of functions, who read the code. A trigger that asserted that the parent still exists failed, and passes in PostgreSQL.

**Cause.** A statement took a [view](routine-visibility.md) only for the triggers of the tables that it names.

**Fix.** Binding follows the actions of foreign keys, and adds the view if a reached table has a trigger whose function is not volatile. The plan depends on those tables. Other deletes of a parent still need no view.

**Test.** `tests/sql/changed_definitions.sql`.
