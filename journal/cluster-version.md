# The cluster version

## Problem

Every upgrade so far was a full stop, and nothing said which release had written a record.

- An aggregate was serialized with all its fields, and a reader refused more fields than it knew. So one appended field broke the
  older readers of a message, even if nobody used it.
- An unknown enumerator was accepted, and fell through `switch` statements.
- `Catalog::apply()` had to replay old records by their old rules, and inferred the release from the salt of the term. A new cluster's
  first term has no salt, so it got the old rule.
- Page servers found the end of a term by serializing its `StartTerm` again and subtracting the size. Any change of that record
  or of the serialization would have moved the ends of stored terms.

## Design

`Catalog::cluster_version` is raised by two changes. `StartTerm::minimum_version` is the oldest version that the primary's release
writes, or the newest one in an empty log. `RaiseClusterVersion` is for `sidedb cluster finalize-upgrade`.

| Option for clusters of 0.1.0 to 0.3.0 | Verdict |
| --- | --- |
| Stay at version 0 until the operator finalizes | Each fix of a wrong result that needs a new field would be off by default, and every writer would need two code paths |
| A background task raises the version once all nodes report it | The same two paths, for a window of seconds, or for ever while a loader is down |
| **The first record of a term raises it** | Chosen. No writer ever sees version 0. Those releases had no downgrade, so nothing is lost |

Trailing fields with their default are omitted, so a newer node that does not use a field writes what an older one reads. Two consequences:

- A default is now part of the format.
- A nested aggregate can have other defaults than its type, through the member initializer of the enclosing one. The writer compares with
  the type's, so the reader resets the value before it reads a shortened aggregate.

The first plan exempted hashed bytes from the omission. Reading each hash showed the opposite to be better: with the omission, appending a field
no longer changes a hash. The two hashes that must agree across releases, a label's identity and input fingerprint, contain no aggregate. A
stored manifest is looked up by the checksum of its stored bytes.

One-byte enums are checked with magic_enum, which needs no sentinel in each enum and handles sparse ones such as `ReferentialAction`.
`ErrorCode` and `TypeId` stay unchecked: they are PostgreSQL's open sets, and an unknown SQLSTATE must still reach the client.

`finalize-upgrade` first has every node write a marker file, which keeps an older release from starting there. Leaving it to that release to fail on the new
formats would look like damage, and start a repair. A node with an empty directory has no marker; so far only a primary also checks the catalog.

There is only one version yet. `SIDEDB_SIMULATE_NEXT_RELEASE` makes a process claim the next one, so that `test_rolling_upgrade.py` covers mixed nodes, the way back
and the finalization. It cannot show a real difference of formats: the next release should set `SIDEDB_PREVIOUS_EXECUTABLE` in CI.

Stored SQL, in defaults, checks and views, got no version field. An omitted field equals its default, so the release that first changes the meaning of such
text can append one, and all stored text then has version 0.

The salt is still read for records of version 0, because 0.3.0 applied them that way and a replay must give the same catalog.
