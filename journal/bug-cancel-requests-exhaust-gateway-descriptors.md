# Cancel requests with wrong keys exhausted a gateway's descriptors

**Found** by a model tester of the manual and the gateway. Beside a paused gateway, 15,000 such requests took another one to 7,400 descriptors and 330 MB.

**Wrong guess.** The new forwarding to other gateways was blamed, since each connection waits up to 1 s for a silent one. A limit on those waits alone
left the peak at 16,000 descriptors, and a build without the forwarding reached 10,400 descriptors and 372 MB.

**Cause.** Each request opens a TLS connection to the primary, or to each scan worker. Requests arrived faster than those handshakes ended, and nothing limited their number.

**Fix.** While 256 requests are on their way to servers, a further one goes there only if it has the key of one of the gateway's own sessions with the primary.
It is still forwarded to the other gateways, over shared connections, and at most 128 client connections wait for their answers. Queueing the excess
after closing its connections was rejected: a late request could cancel the session's next statement.

15,000 requests in 6-9 s on an overloaded machine, one run each, took the gateway to 10,025 descriptors and 332 MB before, and to 2,138 and 97 MB after.
The excess over the limits is presumably connections that are accepted and not yet read.

**Cost.** Beyond the limit, a valid request for a scan, or for a running statement of another gateway's session, has no effect and must be repeated.
Requests with the key of an own session are not limited.

**Tests.** `GatewayTest.FewCancelConnectionsWaitForASilentGateway` and `GatewayTest.FewCancelRequestsWithUnknownKeysAreDeliveredConcurrently`.
