# The gateway took 150 KiB for each idle connection

**Found** by a model tester of resource limits: 718 MiB at 4,500 connections.

**Cause.** Each direction of a session had a permanent read buffer of 64 KiB, and four more buffers kept up to 128 KiB after a large message.

**Fix.** A read buffer has 4 KiB, and 64 KiB only after a read has filled it. The other buffers shrink when they are empty. In one run with 300
connections that had each sent and received 60 kB, without TLS, the gateway grew by 21 KiB for each instead of 369 KiB.

**Not covered.** A TLS stream keeps its own buffers of up to 160 KiB after large messages. That was not measured.

**Cost.** A message of over 4 KiB takes one more read and an allocation. The effect on throughput was not measured.

**Test.** `test_idle_connections_keep_no_large_buffers`.
