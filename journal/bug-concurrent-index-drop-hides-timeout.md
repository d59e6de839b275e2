# DROP INDEX CONCURRENTLY reported success at a cancel or timeout

**Symptom.** With `lock_timeout`, the statement succeeded while an older transaction was open. The next statement of a migration then got `23505`
from the unique index that it believed dropped.

**Cause.** The statement commits before it waits for older transactions, and the drop finishes in the background whatever happens to that wait.
So the wait's error was discarded as meaningless.

**Fix.** The statement returns the error, with a detail that says what follows. The drop still finishes in the background. PostgreSQL leaves an invalid
index instead, which needs a second `DROP`; here a retry needs `IF EXISTS`.

**Missed at first.** A model tester found that this retry succeeded at once, because the index had no name any more, while it still rejected duplicates.
A `DROP INDEX` that finds no index now waits for the transactions on the table of a pending drop with that name.

**Tests.** `test_concurrent_drop_of_an_index_reports_its_timeout`, `test_an_interrupted_concurrent_drop_finishes_in_the_background`.
