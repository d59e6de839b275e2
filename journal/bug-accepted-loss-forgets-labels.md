# An accepted loss kept a load's rows and forgot its label

**Effect.** When `accept-data-loss` restarted the log from the page servers' rows, the loads since the surviving log's end
had no labels. A retried night then applied twice, and overwrote the commits in between. The reverse was possible too: the
surviving log could end with a publish that was never committed, whose label then skipped a load that had not applied.

**Cause.** Only log nodes had labels, so that page server checkpoints do not grow with their number.

| Option | Verdict |
| --- | --- |
| Labels in the page servers' catalog | The checkpoint is rewritten every second: about 10 MB for 100,000 labels |
| Labels in the 128 recent publishes of the catalog | The 129th load is forgotten |
| Two files beside the checkpoint | Chosen |

**Fix.** `LabelStore` writes new labels before the checkpoint that contains their rows, to a file of at most 256 labels
that overflows into a second one. It records the positions for which it is complete. A server that lacks some, after an
upgrade, a skipped part of the log or damage, copies them from the log. At its start it drops the labels after its
checkpoint, which covers rewinds. The command combines the servers' labels, lets them replace the log's at those
positions, and refuses without `--force` if any may be missing.

**Test.** `tests/faults/test_accepted_loss.py`: 300 labels, lost label files, and a rewind followed by a second loss.
