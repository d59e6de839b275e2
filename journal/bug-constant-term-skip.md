# A returning log node overwrote commits made after an accepted loss

**Found.** By a model tester of the operator's tools. A backup was restored while one log node was down, and
`accept-data-loss` continued without it. That node had been through an earlier accepted loss, so it returned with the greater term.

**Cause.** An accepted loss added a constant to the election number.

**Fix.** The new number is the time since 1970 in units of 200 ms, which grows faster than elections happen. The constant
remains for a clock that is behind the current number. Since the jump may now be small, log nodes report the skipped term, by
which other nodes know to discard their caches.

The keys of tables without a primary key had 24 bits for the election number, which about ten accepted losses would already
have exceeded. Greater numbers now get keys of 16 bytes.

**Limit.** The clocks must order the two accepted losses. Nothing else can: the restored directories know nothing of the first.

**Test.** `test_a_loss_is_final_although_the_absent_node_has_the_term_of_earlier_accepted_losses`.
