# A process with a retired secret kept its access

**Found by** a model tester of the documented exceptions. A scan worker that was no member, with only the old secret, read
a row that was committed 12 s after `credentials rotate finish`.

**Cause.** Only the handshake checked the secret. The manual told the operator to restart every node after a leak.

| Option | Verdict |
| --- | --- |
| Close all connections of the old secret at `finish` | It would end every transaction that passes through a gateway, and every long call |
| Reconnect at `activate` | A gateway cannot move a session that has an open transaction |
| Prove the new secret in an RPC frame | It misses the gateways' connections, which carry PostgreSQL's protocol and can resume a session as any role |
| A token for each process, sent after the handshake | A former member knows the tokens of all its peers |
| A second handshake that names the connection | Chosen |

**Fix.** Each connection has an id from TLS's exported keying material, so both ends know it and neither chooses it. A
client whose secret has changed connects again, and sends that id as the server name of a handshake under the new secret.
Both ends then record the new secret for the old connection. Each end closes a connection whose secret it has not accepted
at six checks in a row, one second apart. The delay is for a `finish` that follows `activate` at once.

**Cost.** One timer a second for each connection, one more virtual call for each read and write, and one handshake for each
connection and rotation. A member that is paused from `activate` until after `finish` loses its connections.

**Test.** `test_a_rotation_ends_only_the_connections_without_the_new_secret`, with a gateway and a scan worker on each side.
