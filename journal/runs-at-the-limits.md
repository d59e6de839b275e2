# Runs at the limits

**Problem.** At its limits the cluster should slow down or refuse, and never die, hang or block bookings. Reproductions of single bugs show only what somebody has already thought of.

**Method.** Each workload ran at one size and at ten times it, unless its row says otherwise; "a / b" gives both. All are single runs on one 32-core machine with a load average of 50 to 170,
so durations are only indications. The bookings beside them are a few sessions, far below 30,000/s. A cap is the memory at which the run would have ended a node. Most scripts are not in the repository; the linked entries name the tests.

| Commit | Run | Peaks and duration | What broke first | Fix |
| --- | --- | --- | --- | --- |
| f5f47a3d | INSERT SELECT, UPDATE of all rows, CREATE INDEX, DELETE of half, at 2 and 20 million rows; memory_bytes 256 MiB and cache 64 MiB on each node (budgets, no kernel cap); 4 booking sessions; a page server, a loader and a scan worker killed in turn | Peak MiB at 2M / 20M: primary 553 / 497 (reached in the INSERT's own attempt, before its offload), page server 172 / 296, loader 221 / 323, worker 167 / 261. Threads at most 27 / 27 (primary), descriptors 126 / 128. UPDATE 4.9 / 9.5 s, index 4.0 / 17.2 s, DELETE 2.2 / 3.4 s | Nothing: no booking failed or was lost, the slowest took 0.04 / 0.18 s | |
| f5f47a3d | 135 idle uncommitted large INSERTs, then a load and an index build (one size only) | not measured | From 128 on, every load, index build and large write failed with 53000 | A quota by role ([idle large writes exhaust loads](bug-idle-large-writes-exhaust-loads.md)) |
| 11fbc7d3 | Backup and restore of 2 / 20 million indexed rows plus 1 / 10 million narrow inserts, budgets 256 MiB, cap 900 MiB, beside updates; a loader, a page server and the archiver killed | loader 178 / 320 MiB (restore 254 / 317), page server 227 / 336, archiver 98 / 133, restore command 92 / 125; at most 17 threads and 83 descriptors on a loader; restore 6 / 25 s; all 4 restores equal their source | nothing; before, a checkpoint of 7 million narrow rows killed both loaders at 800 MiB (now 196) | [backup checkpoint memory](bug-backup-checkpoint-memory.md) |
| 11fbc7d3 | Full disk on one and on all nodes of each role, the archive and the export directory, 20 s each, beside a backup, exports, large UPDATEs and bookings (400,000 rows; one size only) | 0 of 13,294 bookings failed; all work resumed; restore equal | one full scan worker failed 5 of 7 large UPDATEs | [full scan worker fails large statements](bug-full-scan-worker-fails-large-statements.md) |
| 11fbc7d3 | 16 / 48 concurrent streaming sorts on a worker of 128 MiB | 439 / 479 MiB | 23 of 64 sorts gave 53200; now 0 of 256 | [scan concurrent spilling](bug-scan-concurrent-spilling.md) |
| 56dbc518 | Write overload with both replicas of a shard paused: 16 sessions and 100 MB / 160 sessions and 1 GB of log; budgets 256+256 MiB, cap 1,500 MiB; 8 booking sessions; a log node killed | primary 388 / 524 MiB, page servers 215 / 511, log nodes 199 / 242; primary's threads 33 / 34 and descriptors 103 / 247 (the latter from the run with wide rows); recovered in 1 / 18 s | Nothing: no statement failed, row counts exact | |
| 56dbc518 | The same with 60 sessions of 10 MB transactions, 1 GB (one size only) | primary 678 MiB, page servers 689, log nodes 246; recovered in 39 s; 4 large INSERTs got 53200, no booking failed; the slowest INSERT took 126 s (not traced) | Log nodes read all concurrent transactions for each one: 64 times the log, now 8 | 17160a38, [concurrent large transactions read quadratically](bug-concurrent-large-transactions-read-quadratically.md) |
| 17160a38 | Full log disks of 100 MB / 1 GB, 16 / 160 writers, both replicas paused, a log node killed, 8 booking sessions | primary 334 / 386 MiB, log nodes 181 / 232, page servers 185 / 347; recovered by itself in 1 / 9 s, row counts exact | Bookings failed with 53100 together with the heavy writers. They now get the last quarter (5 s / about 1 min here), and then still fail | [heavy writer fills log for everybody](bug-heavy-writer-fills-log-for-everybody.md) |
| 56dbc518 | A log node 310 MB behind, 15 MB/s of writes, 5 / 20 ms of delay (one size only) | caught up in 1.3 / 3.4 s | Before: 8 s / not within 25 s | [log node does not catch up](bug-log-node-does-not-catch-up.md) |
| 17160a38 | Overload beside paused replicas with a primary key (160 sessions, 1 GB); the same through the gateway with the primary killed (40 sessions) | primary 408 MiB, 47 threads, 249 descriptors | Nothing. After the failover, the writers of the paused shard got SD002 after 30 s; bookings got only the failover's 08007 | |
| 0711fa09 | Window hold on all tables; 100 indexed rows updated 1M and 10M times, 1,000 and 10,000 temporary tables of 100 columns; bookings beside; page-2 killed and restarted with an empty disk; page server budgets 64+64 MiB, cap 1,200 MiB | page servers 186 / 258 MiB, 34 threads, 86 / 132 descriptors, checkpoint 2.7 / 3.1 MB; 9 / 106 s | nothing: no failed booking, 4 past positions read right. Before: one row of 200 KB passed 1,400 MiB; checkpoints grew by 2.5 KB a temporary table | 54ca4a8b, 0711fa09 |
| 0711fa09 | The same at 10M and 10,000 beside idle snapshots on the primary and a scan worker | page servers 247 MiB, 34 threads, 145 descriptors, 6 MB stored, checkpoint 7.7 MB; 57 s | nothing: both snapshots read their rows, also by index. Log nodes reached 660 MiB (before 844f70b9) | 0711fa09 |
| d3a4b994 | 500 / 5,000 direct connections, default budgets (idle primary 309 MiB), killed at 1,500 MiB, beside one booking session: one temporary table each among 1,000 tables; information_schema.columns of 500 tables (the 500 runs on ddbbd8cb) | 311 / 435 MiB, 23 threads, 2 / 29 s; 330 / 522 MiB, 35 threads, 8 / 63 s; descriptors = connections + 61 | Nothing; no error. The slowest booking took 2.8 s beside the DDL | [catalog versions of idle sessions](bug-catalog-versions-of-idle-sessions.md), [burst of catalog queries](bug-burst-of-catalog-queries.md) |
| ddbbd8cb | The same sizes: inserts into 40 tables with 15 checks; 120 KB in and out; pg_blocking_pids() | 358 / 713, 436 / 790, 309 / 309 MiB; up to 111 threads | On d3a4b994 each passed the cap at 5,000. Now 656 of the 5,000 large messages get 53200 | [buffers and constraints of each session](bug-buffers-and-constraints-of-each-session.md) |
| ddbbd8cb | The same sizes: 2 MB of results each | 688 / 1,321 MiB | 423 of 500 and 4,901 of 5,000 get 53200 (1cbd6cfc: 427 of 500); no booking failed | [burst of large reads](bug-burst-of-large-reads.md): now 325 / 482 MiB and no error |
| d3a4b994 / ddbbd8cb | Offloaded counts: 5,000; 500 with a scan worker killed | 310 MiB, 24 threads, 10 more descriptors | 2,527 of 5,000 had finished at the timeout of 60 s, without an error; all 500 succeeded | [descriptors of offloaded statements](bug-descriptors-of-offloaded-statements.md) |
| ddbbd8cb | 500 / 5,000 gateway sessions with a prepared statement, primary killed; three reconnect rounds under a CONNECTION LIMIT (500 through the gateway, 5,000 direct on d3a4b994) | New primary 90 / 448 MiB, 103 threads, gateway 408 MiB; 311 MiB | Nothing; the booking in flight got 08007 | |
| ddbbd8cb | 500 direct / 5,000 gateway listeners, 4 MB of notifications each | Primary 308 / 374 MiB, gateway 719 MiB | The one client process had not read the 20 GB within 60 s; not examined | |
| 0711fa09 | 1,000 and 5,000 statements that truncate 30 tables, beside a snapshot; cap 1,500 MiB (no bookings, no failure) | page server 139 / 319 MiB, 48 descriptors, at most 70,000 replicas; 3 / 28 s | page servers lag: scans waited up to 6 s | Open. `ddl_backlog.patch` took 3 s |
| 0711fa09 | 4,000 and 16,000 truncations under a window hold (no bookings, no failure) | page server 108 / 188 MiB, 47 / 2,547 descriptors; 11 / 170 s | CPU time of each DDL grows on every node: primary 1.6 to 17 ms | open |

## What still breaks

- **Large results:** 5,000 concurrent queries that [do not queue](bug-burst-of-large-reads.md), such as those under a row lock, take the primary to 1.1 GiB, and most are refused.
- **Frequent DDL beside a snapshot or a window hold** costs time that grows faster than the work.
- **A full log** lets small commits go on for its last quarter, and then refuses them too.
- The largest table had 20 million rows, which is not the largest that the machine holds.
