# A restored table could get names that `CREATE TABLE` would not give

**Found by** a model tester of the operator's tools.

**Symptom.** `restore --table t --as NEW` exited with 0, and created indexes with names of up to 70 bytes. No statement could name them,
because the parser truncates an identifier to 63 bytes. An index name that is already near that limit is enough. With the name of an
enum as `NEW`, the schema then had two types of that name.

**Cause.** The restore prefixes each index name with the new name, and had its own check for unused names, which knew only relations.

**Fix.** The new names are truncated to whole characters, and that of an index gets a number if it is in use. The check, which the
primary repeats before its record, refuses the name of a type.

**Cost.** None. An index name that is in use was an error before.

**Test.** `test_statements_can_name_a_new_table_and_its_indexes` and `test_new_table_does_not_take_the_name_of_a_type` in
`tests/cluster/test_table_restore.py`.
