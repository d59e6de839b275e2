# Authentication and encryption

**Problem.** Whoever reached a port had full control of the cluster, and all traffic was in clear text. A client of a
partitioned primary waited for the whole partition, and a vanished client kept its locks.

## Between nodes

| Option | Verdict |
| --- | --- |
| A certificate authority, and a certificate for each node | Reasoned only. Nodes trust each other completely, so separate identities protect nothing, and `node add` would have to issue certificates |
| **TLS 1.3 with a pre-shared key and X25519** | Built. One file, no expiry, one round trip, and forward secrecy |
| Our own AES-GCM records after the handshake | Reasoned only. It would save all the copies below, but it is a cryptographic protocol of our own |
| Kernel TLS | Not tried. It needs a kernel module, and a second code path where that is missing |

On a Unix socket both sides drop TLS after the handshake, so a cluster on one machine pays nothing per message. That is
safe only between processes of one user: another user can take the abstract name of a stopped node, relay the handshake to a
real node, and then write clear text. `SO_PEERCRED` decides.

OpenSSL reads and writes records through memory, not through the socket. Its socket BIO would make one system call for each
16 KiB record, and with `TCP_NODELAY` each would end in a short packet. Now 256 KiB leave in one write. The price is one
more copy in each direction, beside the one that OpenSSL makes itself.

A wrong guess: `SSL_VERIFY_PEER` on the shared context, to refuse a server that presents a certificate, made every
*server* fail with "session id context uninitialized". Only clients set it now.

## Cost

`bench/measure_encryption.py` alternates two clusters on `::1`, which nodes reach over TCP. The machine had a load average
of 85-95 on 32 cores, so the times are several times those of a quiet machine and vary widely. Medians of five rounds, with
their ranges:

| Workload | Primary's CPU | All nodes' CPU | Bytes sent |
| --- | --- | --- | --- |
| One-row `UPDATE`, 8 clients, plain | 104 µs (96-138) | 303 µs (268-334) | 301 |
| With TLS between nodes | 138 µs (103-145) | 345 µs (296-400) | 340 |
| With TLS to the client too | 141 µs (132-178) | 362 µs (321-460) | 374 |
| Sum of 4 million incompressible `bigint`s, plain | | 57 ms (51-63) | 32.11 MB |
| With TLS between nodes | | 89 ms (74-105) | 32.16 MB |

Shares within one `perf` profile depend less on the noise. With TLS everywhere, libssl and libcrypto have 7.5% of the
primary's samples; AES itself is a small part of that, and the rest is OpenSSL's work per record. In the scan they have
14.7% of the samples of the page servers and the worker, and all `memmove` calls have 8.8%. That scan does little but move
bytes, so it is the worst case: about 1 ns per byte by the times, and 0.65 ns by the shares. The times differ by more than
the shares explain, and I did not find out how much of that is noise. Neither was measured between real machines.

Because of this cost, the URLs of a cluster on loopback addresses have `sslmode=disable`. libpq's default would encrypt.

## Clients

- **The URLs name a password file.** With the password in the URL, `psql "$(sidedb url primary)"` would show it in the process
  list, and `status` in every log that captures it. Drivers without `passfile` get it from `--with-password`.
- **The administrator's password is in the credentials, not in the catalog.** So the printed URLs always work, also for an
  upgraded directory and while the log is unavailable.
- **The gateway ends TLS.** Passing it through would cost the gateway nothing, but libpq 17 encrypts cancel requests, which
  the gateway has to read to route them. It sends the server the hash of its certificate, so channel binding still works.
- **Client handshakes run on a thread pool**, and PBKDF2 runs only at start and in `CREATE ROLE`, in a detachable section.
  A node's own handshakes, one for each connection to a peer, run on the loop that owns the connection.

## Lost peers

`TCP_USER_TIMEOUT` on the server looked sufficient. But Linux also applies it to a live peer whose receive window is closed,
so it would end a client that pauses while it reads a large result. Keepalive probes cover an idle connection. For one with
unacknowledged bytes, where no such probes are sent, the session reads `TCP_INFO` every 2 s. Without that check,
`test_vanished_clients_lose_their_locks` fails. The same reason keeps `tcp_user_timeout` out of `scan_url`.
