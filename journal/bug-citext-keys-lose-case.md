# Two features needed the case that a citext key does not keep

Never released. A `citext` is encoded as a key in lower case.

- **`export --since`** decodes a deleted row from its key. After the row `cD` was deleted, the file had `cd`; after `Ab` became `AB`, it had no row for `Ab`. A consumer
  that compares the keys as strings kept both old rows. Such an export is now refused. Writing the old spelling would need a read of each changed key at the earlier
  position.
- **A unique index with `text_pattern_ops`** is case-sensitive in PostgreSQL, and operator classes have no effect here. So `a` and `A` conflicted. Such an index now
  fails with `0A000`, also if a change of the column's type would produce it. An index that is not unique changes no result, and is still accepted.

**Tests:** `test_changes_of_a_citext_key_are_refused` in `tests/cluster/test_export.py`, and
`test_unique_index_of_citext_refuses_a_case_sensitive_operator_class` in `tests/cluster/test_user_objects.py`.

**A difference that remains.** In `SELECT ... FROM (SELECT c, count(*) OVER (PARTITION BY c) FROM t) q WHERE c::text = 'a'`, PostgreSQL and the primary apply the filter
before the window, so they count only one spelling. The scan endpoint counts the whole partition, as all three do with `OFFSET 0` in the subquery. The `numeric` values
1.0 and 1.00 show the same difference.
