# A seal survives a change of replicas

**Problem.** Any change of a shard's servers removed the seals of its table, and a new seal repeats the checks of conflicts and constraints. One seal
took 65 s on 28 machines while shards moved. The command also sent the whole manifest to every server each second.

**Design.** The [primary's confirmation](bug-publish-without-files.md) is by shard. One replica suffices for a shard that the seal covers. A shard whose
servers changed after `prepared_lsn` needs `replica_count` confirmations, so loaded pages still have all copies before the publish. If one is missing, the
command has that server fetch its files and publishes again under the same seal. It sends the manifest only to a server that lacks something.
Records before cluster version 1 replay with the old rule.

**Rejected.** Promoting a joining replica only once it has the sealed files: a paused command would then hold up a repair.

**Limits.** A seal is still refused while a shard has too few replicas. In `measure_growth.py seals`, the seal survived the loss of one of four servers with 651 and with 3,149 shards, and the publish took 0.1 s after the repair.
That repair took 25 and 212 s, because a server starts two copies in each round of the controller unless the shards are below `minimum_shard_bytes`.

**Test.** `test_replaced_replicas_keep_the_seal_but_must_get_the_files`, and the cluster simulation.
