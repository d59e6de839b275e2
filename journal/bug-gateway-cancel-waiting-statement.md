# A cancel through another gateway missed a waiting statement

**Found by** a model that reviewed the gateway.

**Effect.** Behind a load balancer, a statement that waited for a future position ignored cancel requests.

**Cause.** A gateway skipped the workers that had none of its connections and no active query.

**Fix.** It sends the request to every serving worker.

**Test.** `test_cancel_request_reaches_a_waiting_statement_of_another_gateway` in `tests/cluster/test_gateway.py`.
