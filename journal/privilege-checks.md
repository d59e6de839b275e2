# Where privileges are checked

**Problem.** An analyst must only be able to read. The sessions of one event loop share their plans, the scan endpoint has
a translator of its own, and a scan may read an old catalog.

| Option | Verdict |
| --- | --- |
| Check while binding, and put the role into the statement cache's key | Reasoned only. Every `GRANT` would invalidate all plans, and a missed invalidation is a hole |
| Walk the parse tree before each execution | Reasoned only. It repeats the binder's rules for `WITH` names and views |
| **The binder lists what a plan needs, and each execution checks the list** | Built. Both endpoints resolve relations in one function, which makes the list |

Owners and grants are in one `AccessControl` beside the definitions, keyed by object id. So a `GRANT` invalidates no plan,
aborts no open load and takes no table lock. An object without an entry belongs to the administrator, which is why a
catalog of 0.1.0 needs no migration. A session resolves its roles again only when the pointer to that structure changes.

A scan at an older position, or in a `REPEATABLE READ` transaction, reads the newest grants from the log nodes. Otherwise
`SET sidedb.snapshot_lsn` would undo a `REVOKE`. The administrator skips that request. The row executor on a scan worker
at first had this hole again, because it takes the grants from its engine's catalog; that catalog now gets the newest ones.

DDL checks ownership before it waits for a table's lock, and again afterwards. With only the second check, any role could
queue for an exclusive lock and so block the table's transactions.

`sidedb load` is not subject to grants. It uploads to page servers and proposes log records itself, so it needs the cluster
secret, and a check in the command would protect nothing. A role loads with `COPY` on the scan endpoint.

## Cost

A prepared one-row `UPDATE` took 104 µs of the primary's CPU as the administrator and 105 µs as a role with grants (medians
of five rounds of `bench/measure_encryption.py`, on a heavily loaded machine; the ranges are 96-138 and 95-164). In a `perf`
profile of the second, the functions of the check have 0.25% of the primary's samples.
