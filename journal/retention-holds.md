# Retention holds

**Problem.** History lasts 5 s, or as long as a session renews a read lease. Backups, reverts, staged loads and exports need
a position to stay readable for hours, through any failure. A lease is in memory, and a server that is cut off loses it.

| Option | Verdict |
| --- | --- |
| The controller renews a read lease | History is lost whenever the controller is down for 10 s |
| Page servers pin the files of the position | Every merge doubles a shard, and splits, moves and repairs would each need a second kind of copy |
| A catalog object that page servers treat as a lease of one position | Chosen |

**Design.** A hold's position is that of its own record, so no server can have collected it before it learns of the hold.
Merges already keep single positions between [gaps](long-snapshots.md), and splits and copies already pass that history on,
also for [dropped maps](dropped-shards.md). So none of those paths changed. The record resolves its tables to maps, and the
horizons are computed for each map: other tables, and maps that are created later, are collected as before.

A hold does not stop the server's lease horizon. It is an exception below it, like a lease that was renewed too late.
Otherwise `HistoryRestorer` would take the collected history of the other tables for damage, and copy their shards.

**A cost that the first design missed.** The catalog history is in every checkpoint, from the oldest needed position on. A
hold of a day would have kept a day of sequence reservations. More than 1,024 changes inside a gap are now replaced by one
catalog.

**Release.** Only a log record releases a hold, so clocks and estimates decide when that happens, but never an answer. The
controller polls the servers once a second while holds exist. Without a controller nothing is released.

**Not done.**
- The merge policy treats a hold as a long snapshot: it merges the later loads of a large replica only with each other. [Reverts](load-revert.md)
  have the cost of that for the holds of loads.
- Held bytes are estimated from row counts, and too high for a load of new keys between existing ones.
- A hold for each of a thousand small loads would exceed the limit of 256. Reverts need holds that share a record.
