# `pg_dump` failed beside temporary tables

**Found by** a model tester of clients: 5 of 20 dumps ended with "schema with OID ... does not exist".

**Cause.** The primary's system relations showed the newest schema at every isolation level. So `pg_class` had a table whose schema the earlier query of `pg_namespace` had not
returned. A new permanent schema did the same.

**Fix.** Above `READ COMMITTED`, their rows come from the catalog of the transaction's first snapshot. Functions and casts such as `regclass` use the newest one, as in
PostgreSQL. `COPY TO` took its column list from `pg_attribute`, and now takes only the generated columns from there.

**Limit.** After DDL of its own, a transaction sees the newest schema again, where PostgreSQL shows the snapshot with its changes.

**Cost.** Such a transaction keeps one version of the catalog in memory.

**Test.** `test_repeatable_read_sees_the_catalogs_of_its_snapshot`.
