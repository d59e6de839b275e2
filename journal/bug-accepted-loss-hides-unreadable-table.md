# `accept-data-loss` exited with 0 while a table stayed unreadable

**Found.** By a model tester of history, after a restore of volume snapshots. The command printed that no earlier position has all
rows of a table, and succeeded, so a script went on.

**Cause.** Only a refused or failed return to an earlier position was an error, and here there was no such position.

**Fix.** The command does its other steps as before, and then exits with 1. If a return does take place, it does not check the tables
again; the next run does.

**Test.** `test_the_command_fails_while_a_table_stays_unreadable`.
