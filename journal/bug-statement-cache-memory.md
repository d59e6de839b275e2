# The statement cache grew without a bound

**Found** by a model tester of resource limits. Short queries of a large view added 1 MiB each.

**Cause.** The cache was bounded by the size of its query texts.

**Fix.** It is bounded by the estimated size of its trees and plans: 48 MiB for all event loops together.

**Test.** `StatementCacheTest`; `test_session_state_counts_as_session_memory[plans]` covers the estimate.

**Replanned statements** kept the count of their first plan, which a model found by reading. On the primary, a new plan of more
than twice that size now serves one execution and is not kept, so such a statement is planned each time. No test covers this.
