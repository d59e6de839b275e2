# Concurrent `node remove` commands removed a role's last node

**Found.** By a model tester of membership.

**Cause.** Only the command checked the other nodes, on the catalog that it had read.

**Fix.** The primary refuses a change if any member has changed since the command's checks, and the command repeats
them. A node that does not answer in time is now asked for 10 s before it counts as having no work.

**Test.** `test_concurrent_removals_keep_the_last_node_of_a_role`.
