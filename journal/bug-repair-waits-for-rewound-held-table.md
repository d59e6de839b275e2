# A repair waits for a held table that a rewind has dropped (open)

**Found by** a model tester of holds and rewinds, on e551faa9 and on 43b5bc65.

**Symptom.** A loaded table is held and then truncated, `accept-data-loss` rewinds the page servers, and a page server later loses its disk. One shard stays under-replicated, and a drain does not end, until the hold is released.
Without the `TRUNCATE` or without the rewind, both finish. No row is wrong.

**Cause.** The rewind keeps no replica of the truncated table, but the hold still lists its shard, and no server can supply a copy.

**State.** Found too late for a fix or a test. The tester suggests ignoring a dropped shard of which no server has a complete replica while all respond.
