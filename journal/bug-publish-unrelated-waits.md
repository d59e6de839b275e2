# A publish waited for unrelated inserts and loads

Found by a model tester of loads.
An open insert of other unique values blocked a load. A load without a conflict waited minutes behind two blocked ones.

**Cause.** Every value of a referenced index, every insert into its table, and any transaction with more than 1,024 values counted as
a conflict. A blocked publish kept its turn for as long as a queued one waited, and that one then lost its position.

**Fix.** Values are probed in batches, however many there are. A referenced value conflicts only if the load has it, or has a row
that the transaction has locked: the load could otherwise undo a value that the transaction references. Only locks on
existing parents conflict with new references.

A blocked publish passes its turn on after 500 ms, or twice its warmup, and a queued one keeps its position across timeouts.
A load whose driver has died no longer renews its reservation of a table; that was found by reading, and
`PublishQueueTest.OnlyANewSealRenewsTheReservationOfATable` shows it.

**Test:** `PublishTest.BlockedLoadsDoNotStarveALoadOfOtherKeys`, and `test_open_inserts_of_other_unique_values_do_not_block_a_load`
and the next one in `tests/cluster/test_load_constraints.py`.

**A later failure without this cause.** The finder's script allows the unrelated load 30 s, and failed once on an overloaded machine. Loads have
idle CPU priority. Beside 20 busy loops on its two cores, the script also timed out without any blocked load, and so it did with release 0.2.0.
Without those loops it passed 24 of 24 runs, in at most 5 s each.
