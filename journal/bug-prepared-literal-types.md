# Prepared statements kept the old types of their literals

**Found** by a model tester of transactions. After a type change, `EXECUTE` stored truncated values and deleted a row
that did not match.

**Cause.** Literals become parameters so that statements share a plan. Their values were converted once, and a new plan
kept those types.

**Fix.** Such a statement keeps the client's text, and every later plan is made from that text.

**Cost.** One more copy of each short query text.

**Test.** `test_literals_take_the_current_column_types`.
