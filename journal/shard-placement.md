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
a draining one, one that shares a host or zone, or the one on the most loaded server. The same rule chooses the source
when a move begins, so a new controller finishes a move without knowing why it began.

## Balancing bytes and request rates

Counting shards ignored that they differ 50-fold in size, and never moved a table of one shard to a new server. Two
single scores were rejected on paper. With a table's bytes plus all bytes, the rounding noise of a large table decides
where every shard of a small one goes. With bytes plus a weighted rate, cold shards leave a hot server while the hot
ones stay together. The goals are therefore ordered: separate failure domains, then the rates of hot servers, then each
map's bytes, then all bytes. A move improves one and worsens none before it.

With sizes that fluctuate by 10% and a tolerance of 10%, 3 of 20 seeds of `SkewTest` still made 3 to 9 moves in the last
50 of 100 periods. At 20% none makes more than 2. Rates are averaged in the controller, because an average on the
servers would restart with each move and make the destination look idle.

When a whole zone is dead, repair uses the remaining ones. Waiting would keep "never in one zone" literally, but leave
one copy and block every load.

## Thirteen thousand shards

| Cost | Before | Now |
| --- | --- | --- |
| A catalog change, on every node, and under the primary's append mutex | A copy of the shard map, kept for the history window | A copy of one chunk of 128 shards |
| A catalog read (the controller: four a second) | The whole catalog, 580 KB | The records since the reader's copy |
| A poll | All replicas of the server | Those that changed |
| Planning | Every shard searched all servers by name | Only a shard whose source exceeds the least load searches |
| Pre-splitting 3 TB | One record with all keys, then two records per replica | 400 parts are spread and then cut in place: under 2,500 changes |

We guessed that small records were then cheap enough. With one record per change, the first run of 100 page servers on a
saturated machine failed: a scan gave up on a server that had applied 152 KB of 612 KB of log. A subscription batch ends
at each catalog record, so each costs every server a round trip. With changes sharing records, the load's 2,931 changes
took 81 records and the run passed. It is one run each, under varying outside load.
