# Settings, names, operands and plans escaped the session's memory bound

**Found** by a model tester of resource limits. A role without privileges grew a node by gigabytes.

**Cause.** Nothing counted setting values, their copies in savepoints, or the names of statements and portals. Operands
were copied without a check of the account. A plan was estimated from its text, although views and whole rows expand it.

**Fix.** All of these count as session memory, each expression node included, and the binder checks the account for
every node.

**Test.** `test_session_state_counts_as_session_memory` and
`test_statement_beyond_the_memory_budget_fails_and_keeps_its_session`.
