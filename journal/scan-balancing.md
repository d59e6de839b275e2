# Moving scan work away from slow machines

**Problem.** Each worker read a fixed share of a table from fixed replicas, so the slowest machine set the pace of all queries. With analysts alone on 28 machines, the
slowest worker host was 10% idle and the others 26-52%. In a night there, three of twelve page hosts lost 37-49% of their CPU to other guests, and all twelve sent at their pace. Once
loads take their share of a worker host first, that host is slow too.

## Slow workers

| Option | Verdict |
| --- | --- |
| Backups of late fragments, as before | They repeat all of the fragment's work, begin only after 1.5 times the others' time, and busy workers refuse them |
| Shares weighted by each worker's past speed | Reasoned only. A query takes about 30 s and a map phase 10, so the weights would always be late |
| Several small fragments for each worker, handed out as they finish | Reasoned only. Every fragment builds the join's table and sends its own partial groups, also when no worker is slow |
| **A running fragment gives up its unread keys** | Built. It costs nothing until a worker is idle |

The worker answers with the ranges that it will omit, which may be more than were asked for: a queued batch goes whole. A request in flight is canceled. The coordinator accepts no
output while such an answer is outstanding, and discards the attempt if the answer is lost, or if a backup has started meanwhile.

A fragment that waits for a slow page server looks slow too. Moving its keys would add to that server's work, because the receiver has not cached them and shares no pass. So a fragment
gives up keys only if it has batches queued, or if its worker's event loop is runnable three quarters of the time. The second condition is needed because that loop takes 30% of a worker's CPU but is one thread
among many, so on a saturated host the queues are empty.

## Slow page servers

The workers' caches name chunks by their segment's content, so a worker can change replicas without losing them. An earlier rule of this kind was removed (`shared-scans.md`), because on one
machine paced servers seem slow, and the other replica then reads the same disk. The new rule diverts only to another host, and only while some server that the worker uses is fast.

## Measurement

**Question.** On separate machines, how much of the analysts' rate does one slow worker host or page host take, with and without each rule, and do the rules cost anything when no host is slow?

**Set-up.** 14 shared virtual machines: 4 page hosts of 2 cores, and 4 worker hosts of 4 cores with two workers each. 120 million shipments with one unmerged refresh, the night's cache sizes, 40 analysts and
no bookings. Busy loops of normal priority took three of one worker host's cores, or one of a page host's two; "starved" adds a loop of nice 19 on the other. The workers restarted before each run. The
figures are million rows per second that the workers received in seconds 17 to 34, and the slowest query in both windows. The runs alternated only in part. All answers were equal.

| Slow host | Without the two rules | With them |
| --- | --- | --- |
| None | 683, 557, 629; 9-18 s | 653, 573, 557, 645, 659\*, 565\*; 11-30 s |
| A worker host | 175, 198; 33-35 s | 373, 426, 451\*; 16-21 s |
| A page host, half of its cores | 609, 514; 14 s | 578, 540; 10-11 s |
| A page host, starved (one run each) | 24; most queries did not finish | 343\*; 28 s |

- The runs with 26 to 30 s and no slow host are the first after a restart of the page servers, in which query 5 read the disk.
- With a slow worker host, 26-29% of the rows moved, and workers received 1.0-1.6 bytes per row instead of 0.5-0.8. That, and the second phase after the first fragments have finished, is the gap to the first row.
- **Wrong guess:** that one report of a backlog identifies a slow worker. Without a slow host, 4-9% of the rows still moved, and the received bytes rose by about a fifth. Three consecutive reports are now required, as in the
  runs with an asterisk, where 3-4% moved. With a page host at half of its cores, the rules gained no rate.
- A copy of the code with moves of 20,000 rows and no other threshold ran 234 queries while workers were paused and killed at random. It moved 729 million rows, abandoned 114 fragments, and every answer was right.

## What is left

- A streamed stage, and one that scans several tables or one table twice, still rely on backups.
- The root and the small stages run on the coordinator, however slow its host is. In the analysts' queries they take milliseconds of CPU, but its event loop also delays each decision.
- Shared passes draw the analysts into step. In one night at 600 million rows all 40 ran query 3 together, so most of their partial tables got no memory, and they exchanged 48 GB. At 6 billion rows that would be about
  19 GB for each query. Nothing yet makes a younger query wait for an older one's memory instead of spilling.
