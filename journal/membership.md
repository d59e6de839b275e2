# Membership

## Problem

Every process read a fixed cluster file, so a new page server needed a restart of all the others.

## Options (reasoned about, not measured)

1. **Reload the file on a signal.** Copies on many machines disagree for a while, and nothing orders a removal against a
   move that has just chosen that server.
2. **Put all nodes into the catalog when the cluster is created.** Existing data directories have no such record, and
   editing a setting or moving a local cluster's directory would need a command.
3. **Log only the differences from the file.** The catalog has an entry for each node that was added, drained or removed.

We chose the third. `Catalog::apply()` then holds the one rule that protects data: a removed server has no replica and
never gets one. Entries of removed nodes stay for good, because an old file may list them.

## Learning of a change

Loaders and gateways do not follow the log, and polling the catalog from 1,000 workers would transfer shard maps that they
do not need. Each process keeps one request waiting at every log node, which answers with the changed members. A process
that has not learned of a server yet treats it as unreachable, and the existing retries cover that.

## Draining

Other moves wait for an open load, but back-to-back loads would then starve a drain. Moving throughout would instead
invalidate every seal. A drain therefore starts moves until a load of the table is sealed.

Leaving a draining loader out of `--on-workers` listings would silently skip the files that only it sees. It still lists
them, and is used if no active loader can read one.

A scan worker is drained when it has no session, not when it runs no statement: a client that sends one statement after
another would otherwise lose its connection in a gap.
