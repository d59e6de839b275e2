# Sequence functions skipped privilege checks

Found by a model tester of clients. `nextval` needed no `USAGE` on the sequence's schema, and any role could read
`pg_sequences.last_value`.

**Fix.** Naming a sequence in a statement, in a new default or in `USING` needs `USAGE` on its schema. A stored default
does not. The last value needs `SELECT` or `USAGE`. The first fix also checked the schema for an OID argument, which a
model tester of the SQL fixes found. That check is gone.

**Test.** `tests/sql/access/hidden_values.sql`.
