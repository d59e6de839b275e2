# Assigning keys to scan workers

**Problem.** The workers' caches may hold a tenth of the table together. They add up only if every query sends a key to
the same worker, although any worker may coordinate a query and none tells the others what it chose. A query is as slow as
its most loaded worker, and a table can have fewer shards than there are workers.

## Units

| Option | Verdict |
| --- | --- |
| Shards | Reasoned only. 12 shards cannot occupy 40 workers, and a split would move keys |
| The i-th of n parts of a shard's stripes | Reasoned only. The replicas' stripes differ, so a retry could lose or repeat rows |
| Quantiles of a key sample | Reasoned only. Every append or refresh shifts all boundaries, and a new worker moves a quarter of the keys |
| **Nodes of the keys' binary trie, divided until they are small enough** | Built |

A boundary is a bit prefix, so it depends on the distribution and not on the sampled keys, the shards or the segments. The
size limit is 1.5 times a power of two: consecutive integers make nodes of exactly a power of two, and a limit there
would flip with each estimate. The sample has one point per stripe, and leaves out stripes among the keys of a larger run,
so a refresh does not change it.

## Workers

Rendezvous hashing gives each unit an order of workers. A unit has at least one batch of rows, 262,144; with 65,536, requests cost about as much as rows. With 4 to 8 units a worker, plain hashing would leave some worker
with about twice the mean. So a worker takes at most 104% of the mean, pairs are tried in descending order of their hash,
and a unit that fits nowhere is halved. More and smaller units would balance as well, but each boundary costs a request
and a page of every run.

`scan_units_test.cc` holds the results for integer, uuid and text keys: no worker above 105% of the mean with 5 to 200
workers, under 10% of the keys moving with another sample, and under 20% with the loss of one of 40 workers. The last
figure is the price of the tight bound; 2.5% is its minimum. A worker that is only dead stays in the list, so its units
alone move.

Two coordinators may disagree for up to 20 s after the distribution changes. That costs cache hits, never rows, because
one query uses one coordinator's units.
