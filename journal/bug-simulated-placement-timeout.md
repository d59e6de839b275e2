# A directed simulation timed out in its set-up

**Found.** By a run of `ServersThatHadOnlyDroppedReplicasKeepALaterLoadAcrossAPowerLoss` with seed 840003.

**Cause.** The test was wrong. It recreates a table until it is on its first servers again. With that seed, the tables were created while most
page servers were still starting, so one server got a replica of each. New tables go to the least used servers, so never to that one again.

**Fix.** In this test the primary starts 2 s after the page servers. The faults, timeouts and checks are unchanged.

`ShardsOfAPageServerWhoseDiskStaysFullMoveToTheOthers` timed out likewise with seed 930113, before its fault, because its server never got a replica. It
now starts in the same way.
