# Can a role make another role's load be skipped?

A model that read the code suspected so, because all roles share one set of labels.

**Result.** It cannot. A load under a published label succeeds only with the same tables, options and bytes, so its rows were
loaded, by a role with the privileges for that. Any other load fails with `42710` or exit code 1, and names the difference. The loads
of DDL have random labels, and fail under any published one.

**Limit.** A role that may load a table can take a label that it guesses, and the other load then needs a new one. Labels per
role would let a retry under another role apply twice.

**Test.** `test_a_label_that_another_role_has_published_fails_the_load`.
