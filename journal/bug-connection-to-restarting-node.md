# After `accept-data-loss`, clients were given nodes that were about to restart

**Found** by CI: `test_archive_keeps_the_commits_of_an_accepted_loss` lost a scan connection just after `cluster up` had returned.

**Cause.** A node that has kept running through an accepted loss restarts, to drop what it has cached. It notices the loss
only in loops that run once a second, and its status is `up` until then. That holds for gateways, loaders and standbys too.

**Fix.** A scan worker makes that check at a login, before its first reply, if it has read a term that it has not checked. The
gateway holds a client until the worker's first reply, and connects again if the worker closes the connection before it.
That also covers a worker that dies at that moment. `cluster up` compares each node's first term with the term to which the loss
has skipped, and waits for the nodes that must restart.

**Rejected.** To report a worker as recovering until it has checked the current term would delay every start of a cluster, and
every scan connection after an ordinary failover, by up to 2 s. The first draft of `cluster up` asked only the scan workers,
until the code showed that the gateway restarts as well.

**Cost.** The first scan login of a term asks all log nodes for their state, which takes 500 ms if one is paused. So does `cluster up`.

**Test.** `test_no_connection_reaches_a_node_that_is_about_to_restart`. Its gateway variant fails without the fix. Its `cluster up`
variant passed without the fix in three forms (plain, with the nodes paused, and with the primary started last). The machine was
overloaded, and the command probably took longer than the restart.
