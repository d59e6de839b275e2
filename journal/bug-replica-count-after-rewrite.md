# `TRUNCATE` and rewrites lowered a table's replica count

**Found by.** A model tester of membership.

**Symptom.** A table created with 3 replicas had 2 after a rewrite, with a clean `status`, and the loss of two servers
lost it.

**Cause.** Every new map took the current `replica_count`.

**Fix.** The new maps of an existing table, including indexes and those that loaders build, take the table's count.

**Tests.** `test_new_maps_of_a_table_keep_its_replica_count_after_the_setting_changes`.
