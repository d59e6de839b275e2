# Uploads that the disks had damaged were published

**Found by** a model tester of the manual's caveats.

**Symptom.** While a publish waited 5 s for a row lock, both replicas of each uploaded segment were damaged without a new change time. The load
exited with 0, and the table's earlier rows gave `XX001`.

**Cause.** A [confirmation](bug-publish-without-files.md) is one `stat`. Only the scrubber read staged files again, in passes that start a
minute apart and can take a day.

**No complete fix exists.** The same damage just after the publish has the same effect, and no redundancy is left in either case.

**Fix.** Each page server reads the segments of a load again and again, from its second poll after the seal until the publish. It pauses 19 times
as long as each read took, and 1 s between passes. A damaged file then fails the confirmations, and is fetched or built again.
The publish does not wait for a pass. That avoids what ruled out an expiry of verifications: a throttled pass that outlasts the expiry.

| Waiting loads on a server | Damage is found within |
| --- | --- |
| Small ones | about 1 s |
| Ones that take T to read | 1 s + 20 T |

**Cost.** At most 5% of one bulk thread of a page server, and that thread's disk reads, while a sealed load waits for more than 1 to 2 s.

**Still open.** Damage after the last read, and damage during a long build, which only the ordinary scrubber finds.

**Tests.** `DamageToAllCopiesOfAWaitingLoadIsFoundWithinSeconds` and `ExpectedFailureDamageJustBeforeThePublishIsFound` in
`tests/unit/page_server/corruption_test.cc`.
