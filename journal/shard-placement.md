# Shard placement, and loads across moves

## Problem

A load's segments bypass the log, so they must be on the shard's replicas when the publish record commits. Meanwhile the
controller splits, moves and repairs shards.

## Options (reasoned about, not measured)

1. **Every split, move and repair carries all sealed loads.** The copy protocol then has to know about staged objects,
   and a seal that commits during a copy has to be noticed by it.
2. **Forbid placement changes during a load.** A dead page server would then fail or block the load.
3. **A placement change invalidates the seal.** Staged objects are named by load and key range, not by shard, so a split
   does not concern them. `ChangeReplicas` clears the seals of the table's loads, and the driver asks the current replicas
   to confirm the manifest again; a new replica fetches what it lacks from the servers that have it.

We chose the third: the rule is three lines of the catalog's state machine. Its cost is that a load can be made to seal
repeatedly, so the controller repairs, but does not rebalance, a table with an open load. A replica that joined before a
publish and lacks the segments copies the shard again; its promotion needs a report from after that publish.

## Pre-splitting

A load into an empty table would put everything on two servers. Instead of a special "create shards elsewhere" change,
the controller splits the shard in place and moves the empty children with the ordinary copy. A filled shard is also cut
at the load's first key, so that a batch which extends the table lands in empty shards.

The target shard size is the map's size over twice the number of servers, between 8 and 256 MiB. Twelve servers get 24
shards and four replicas each (`placement_planner_test.cc`).

## No state in the controller

A move is only a joining replica in the catalog. At promotion the planner drops a dead replica, else an incomplete one,
else the one on the most loaded server, so a new controller finishes a move without knowing why it began.
