# The test of spilled outputs needed every worker in its one query

**Found.** By a whole run of the tests on an overloaded machine.

**Cause.** Inferred from the code. The test ran one query, and waited until every worker had dropped a spilled output. If a backup overtakes a delayed worker, that worker has no output.

**Fix.** The test repeats the query, and checks each answer, until every worker has spilled. A worker that never spills still fails it. The product is unchanged.
