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
