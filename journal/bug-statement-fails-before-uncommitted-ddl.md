# A statement failed instead of waiting for the migration that it needed

**Found** by a model tester of concurrent schedules. While `ALTER TABLE ... ADD note` was uncommitted, `UPDATE ... SET note` failed with `42703`. PostgreSQL waits and succeeds.

**Cause.** A statement is bound first, and the plan then says which tables to lock. Without a plan nothing was locked.

**Fix.** If binding fails with an error of class 42 or 22, the session locks the tables and views that the text names, and binds once more. So do the statements of routines. Locking before every bind was
rejected, because it would cost each statement a walk of its parse tree.

**Cost.** Such an error takes two more parses and one more bind.

**Tests.** `test_statement_succeeds_after_the_migration_that_it_needs` and `test_statement_with_a_new_column_waits_for_its_migration`, which also run on PostgreSQL.
