# The upgrade dropped the defaults and privileges of created databases

**Found by** a model tester of the operator's tools. After the upgrade a created database had lost its time zone, a
role's `default_transaction_read_only`, its default privileges, and a `REVOKE TEMPORARY`.

**Cause.** Before cluster version 2 all databases shared these. When each got its own, the stored entries were read as
those of the default database alone.

**Fix.** `upgrade_access_control()` copies them to every created database, with the connection limit, and gives the default
privileges of a schema the id of its database. It runs once for any grants from before version 2, so also after the
restore of an old archive.

**Cost.** The old connection limit counted the sessions of all databases together. Each database now has that limit.

**Test.** `tests/unit/catalog/access_upgrade_test.cc`, for an upgrade and a restore.
