# A repeated request crashed a page server after a failed index sweep

**Found by.** `NodeFuzzTest.NoRequestAbortsANode/1`, once other changes had shifted its random requests.

**Cause.** `FinishSweepRound` polls a stored future, and `Future::wait_for()` moves the value out. A moved-from successful status is still successful, so repeated
requests worked in every test. A moved-from error is a null pointer. A round that failed, as on a full disk, and a repeated request were enough.

**Fix.** The participant stores the status again, unless the next round has begun. The other stored futures of `Result` in the offloaded loads, the publish, holds and
the start of a page server were read: each is taken once.
