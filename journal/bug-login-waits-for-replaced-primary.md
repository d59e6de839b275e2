# A login waited 10 s for a replaced primary, and was then refused

**Found** by a model tester of the clients. With 20 clients that kept connecting, each of four pauses of the primary gave one of them `57P03` after 10 s, although a standby served after 1 s.

**Cause.** The primary went silent between the gateway's probe and its handshake. A new term ended the established connections to it, but not one that was being opened.

**Fix.** The wait for the handshake checks every 50 ms whether another term is served.

**Test.** `GatewayTest.LoginsLeaveTheHandshakeOfAReplacedPrimary`, in the simulator.
