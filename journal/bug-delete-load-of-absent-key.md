# A delete load hid keys without a row from keep-newer

**Found by.** A model tester of the operator's tools.

**Symptom.** A `delete` load listed a key without a row. A `keep-newer` load with an earlier `--since` then skipped that key, which
it does not after the same `DELETE` in SQL.

**Cause.** The load stored a tombstone for every key of its input.

**Fix.** Its run is deferred, like that of an `update`, so only existing rows get a tombstone. The primary's cache follows the same
rule. The models of the simulation and of the page server tests had the old rule, and now have the documented one.
Segments of earlier releases keep the old rule, so that replicas agree if only one of them replays the publish after an upgrade.

**Failed attempt.** The first version deferred `keep-newer` deletions too. A model tester of the fix showed that an earlier extract, if
published last, then revived the key. Those keep all their tombstones. The rewrite also demanded room for the whole shard, so the 13th
load waited without end on a half-full disk. It now needs room for its own run, and a load that would wait for space exits with 75.

**Cost.** Scans are slower until the run is rewritten, and `delete` loads share the limit of 12 deferred runs.

**Test.** `test_delete_of_a_key_without_a_row_does_not_hide_it_from_keep_newer`, and the next one in its file.
