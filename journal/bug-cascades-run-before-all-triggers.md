# All cascades and checks ran before any AFTER trigger

**Found** by a model tester of triggers. The trigger of a deleted row saw the children of later rows already gone. A trigger that inserts the parent of the next row came too late for its check.

**Cause.** Foreign keys and triggers had a queue each. PostgreSQL has one, in which a row's triggers and those of its foreign keys are in the order of their names.

**Fix.** Each trigger's event records how many events of foreign keys precede it, and the loop alternates. Children are prefetched only up to the next trigger, which may write some. Parents are still prefetched 256 events ahead.

**Cost.** The first version bound its foreign keys again after each trigger, to drop the prefetched children; each batch already drops them. An insert of 20 rows with a key and a trigger took 213-240 µs of the primary's CPU that way,
against 171-227 before (six alternating runs on a busy machine). It now takes 181-231, against 196-238 (three runs).

**Test.** The end of `tests/sql/triggers.sql`. Random foreign keys, triggers that write and statements were also compared with PostgreSQL. The old code differed in 19 of 1,193 cases, once in the
tables' rows. The new code differed in 2 of 3,411, only in the order of the triggers' calls. In the one that was traced, PostgreSQL visited updated children in their physical order.
