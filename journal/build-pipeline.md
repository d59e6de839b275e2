# The pipeline of a build task

**Problem.** On 405b6710, worker hosts were 64% idle in the build phase of a refresh and page servers 80%, with nothing else running.
The guess was a chain of round trips: a task fetched from 8 sources at a time and in order, and held its slot until every replica had its segments.

**Method.** Five worker hosts of 8 cores with 16 loaders each, six page servers of 3 or 4 cores, and a refresh of 60 million rows into an empty table: each page server
gets as many bytes as at 600 million rows. Each task logged its steps (`bench/experiments/build_task_trace.patch`). The machines are virtual, lost 0-44% of their
CPU to other guests, and send through tunnels that use their own cores.

## The guess was wrong: the page servers' network is the limit

A task of 112,000 rows on 6d92323e, as means in ms. Its thread computed for 160-190.

| Variant | Build, s | Fetch | Sort and build | Waits for replicas |
| --- | --- | --- | --- | --- |
| As it was | 10.0, 9.1 | 325, 197 | 214, 189 | 692, 589 |
| 40 fetches at a time | 11.2 | 303 | 200 | 709 |
| 4 slots instead of 2 | 10.5 | 309 | 369 | 1,928 |

More requests only lengthened the wait. A page server received 230-290 MB/s, while its loop used 15% of a core and its disk was 15-20% busy. Plain TCP from all workers to all
page servers delivered 170-390 MB/s to each, and 290-340 to a single one. A refresh is 126 bytes a row in each of two replicas, which is 2.5 GB for each server. **So the limit is
2.5 GB at the rate of the slowest server, 8 s or more,** and not the 3 s that the loaders' CPU would allow. Idle cores are what that looks like.

## What was changed

Old and new ran alternately on the same machines, in a second cluster. The table has the seconds of the build phase.

| Condition | 6d92323e | a07eb647 |
| --- | --- | --- |
| Nothing else; the first load of each is cold | 9.9, 8.4 | 9.5, 8.4, 8.5 |
| One worker host stopped for 74% of each 190 ms | 11.5 | 10.0 |
| The page servers stopped in turn for 2 s each; the table on five of them | 12.1 | 11.5, 16.4 |
| The same; the table on two of them | 30.8, 17.3, 28.4 | 22.2 |

**None of this is a measured gain.** Two slots already absorb a pause of 2 s, and the pauses also changed where the controller put the new table, so that the runs hardly compare.

| Change | Why it stays | Its own effect |
| --- | --- | --- |
| The slot is released when the last segment is built, and a second request awaits the uploads | Servers that are slow at different times no longer add up, and the slowest always has work | In the simulator one replica receives the whole load while the other is paused. In a later night, 11 servers had their bytes after 32 s, and the slowest after 65 |
| One window of parts for each loader and server, which shrinks from 4 to 1 while responses are late | A part's wait would otherwise grow with the backlog until it timed out | Fixed at 4: 8.2 s. Fixed at 1: 9.4 s. Adaptive: 8.4 and 8.5 s, with a third fewer retransmissions than at 4 |
| 16 fetches at a time, taken as they arrive; one job for each segment | A slow source delays no other request | 4 at a time: 8.8 s |
| Partitions of a quarter of a thread's memory, if that exceeds 48 MiB | At 1.2 billion rows, one task took 600 of a loader's 768 MiB, so nothing overlapped | Not measured |

The first version had 32 fetches and a fixed window. It took 13.7, 10.0, 15.6 and 11.2 s, because the tunnels dropped a tenth of the packets, connection attempts
timed out, and the driver then [discarded map output](bug-slow-loader-loses-map-output.md). That was the real fault of the old code too: it cost one night 25 s.

## Scans beside a backlog of uploads

In a night of 6baadbb6, one page server lost 64% of its CPU to other guests. It took 42 MB/s of uploads beside scans and 104 without them, and was alone for the last 30-65 s of each build.
The class weights did not help: they divide budgets, and what ran short was the event loop and the tunnel, which have none.

A page server now counts as backlogged while a segment takes 2 s to arrive and at least 8 are incomplete. A scan batch then takes four slots, for twice its duration.
The server needs no message for that. A signal from the driver could name only the servers that are behind the others, but the others gain too.

One night with 120 million rows, 6,000 transactions/s and 16 analysts ran six refreshes, with the rule in every second one. Of four page servers one had 2 cores instead of 4.

| | Without the rule | With it |
| --- | --- | --- |
| Build, s | 19.0, 31.6, 31.1 | 16.6, 16.2, 17.5 |
| Scans meanwhile, million rows/s, from samples of 5 s | 225, 70, 13 | 280, 184, 83 |

Scans did not lose: without the rule, uploads and scans both nearly stopped for 10-15 s. The night was ended before its final check of the rows.
With the rule, three servers took 160-260 MB/s from the first second and had all their bytes after 7-11 s. The small one took 85-100 MB/s and was the rest of the build.

## A slow loader

A loader that is short of CPU takes fewer tasks: with one host stopped for 74% of the time, the last tenth of the tasks took 1.2 s, against 1.7 s before.
A host with only a slow link now takes its full share, because uploads hold no slot. A spare attempt for every late upload would double the bytes of a slow page server. So the driver starts
one only if three quarters of the partitions are done, and for 2 s no other host has waited for the task's servers. Two slow hosts hide each other. This ran only in the simulator.

## In the night

At 600 million rows, beside 30,000 transactions/s and 40 analysts, one run each on the same machines: the builds of 405b6710 took 51.5 and 36.3 s, and those after these changes 17.9 and 20.6 s.
That includes the new budgets and the loaders' priority. Each page server then took 125-140 MB/s, about half of what it takes alone.

## What stands in the way

- **A page server that is paused while a new table is spread** can leave the table on two servers, and its first build then takes three times as long. That was seen in four of
  eight loads above, and not traced. A refresh uses the existing shards.
- **Bytes.** zstd makes a segment 7% smaller at 760 MB/s, and LZ4 3%, so neither was built. Column copies are 18% of it, and a page server could derive them from the row
  blocks. That saves no disk request, and beside transactions the disk's budget is as tight as the network.
- **No upload can begin before the last split is mapped,** since any split may have keys of any partition. Mapping and uploading could overlap only if a load could have several
  sorted runs, or if the input were parsed twice.
- **Every replica is durable before the publish,** so a load is as slow as its slowest page server. Only a move of that server's shards would avoid it.
- **CPU is not the limit of this phase.** Of 4.4 µs a row on one machine, decoding, sorting and building take about 1.0, and page servers 0.4. No function of theirs has over 4%.
  A large load has shuffle blocks of about 70 rows, whose columnar encoder spent much on growing a vector. Reserving it took that function from 0.62 and 0.64 to 0.46 and 0.43 of the
  unchanged symbol encoder's samples, or about 3% of the loaders' CPU.
- **The seal** takes 0.1-0.2 s. The 2-3.4 s of a publish beside transactions are the primary's check of its cached keys, which spares them misses. It was left alone.
