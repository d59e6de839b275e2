# Renaming a label with a quote broke a trigger

**Found** by a model tester of SQL. After `RENAME VALUE`, a trigger whose `WHEN` named the label failed every insert with `22P02`.

**Cause.** The check that refuses such a rename searched the quoted text for the unquoted label.

**Fix.** It searches for the parts of the label between quotes and backslashes.

**Cost.** None.

**Test.** `test_label_with_a_quote_that_a_trigger_names_is_not_renamed`.
