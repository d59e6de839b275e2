# A cancel request through another gateway was lost while its session waited for a primary

**Found** by reading the fix of the same bug for one gateway. Behind a load balancer, a canceled `INSERT` ran and committed after the takeover.

**Cause.** A gateway recorded a cancel request only for its own sessions, and otherwise relied on the primary, which does not know a waiting session.

**Fix.** A gateway without a session of that key also sends `RecordCancelRequest` to the other gateways. It does so beside the delivery to the
primary, so a silent gateway delays no cancellation. Forwarding only while no primary answers was rejected: the two gateways can disagree about that.

**Limits.** A request during the few milliseconds of the resumption itself still has no effect.

**Cost.** Such a request makes one call to each other gateway, and its connection stays open for up to 1 s if one of them is silent.

**Test.** `test_a_cancel_request_through_another_gateway_reaches_a_statement_that_waits_for_a_primary`.
