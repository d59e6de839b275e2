# A copy of a cluster used the added nodes of its original

**Found.** By a model tester of the operator's tools. The copy's gateway forwarded sessions to a scan worker of the original,
so a `COPY` replaced the original's rows. `node remove --dir` on the copy killed that worker.

**Cause.** The copy has the same cluster id and secret, and its log has the address and directory of each added node.

**Fix.** Each log node reports a hash of its own address. A connection begins with the hashes that its sender has learned, and
the receiver closes it if all differ from its own. `node remove` kills by data directory only the nodes of its cluster file.

**Rejected.** Comparing the addresses in the cluster files would separate nodes that use host aliases or proxies.

**Test.** `test_a_copy_on_other_addresses_does_not_use_the_added_nodes_of_its_original`.
