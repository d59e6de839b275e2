# A foreign key that was added after DISABLE TRIGGER ALL was not enforced

**Found** by a model tester of SQL. An orphan was stored, or a referenced row deleted, on either side of the new key.

**Cause.** One flag of the table stood for all its present and future keys.

**Fix.** Object ids ascend, so the table also stores the id of the first key that was added since. `Table::enforces_foreign_key()` serves transactions, large writes and their loads. A flag on each key would have needed an edit of every
referencing table, and a conversion of the stored flag. A table that 405b6710 stored with the flag keeps all its earlier keys disabled. So does a type change of a key's column, where PostgreSQL
creates the key again and thereby enables it.

**Test.** `test_foreign_key_added_after_disable_trigger_is_enforced`, `tests/sql/changed_definitions.sql`, and `foreign_key_added_after_disable` in `test_large_statement_results.py`.
