# A restarted log node did not catch up beside writes

**Found.** In the night on 166 machines. The log grew by 14.5 MB/s, and the node received about 15, so it stayed 450-590 MB behind for
5 minutes. Meanwhile commits needed both other nodes.

**Cause.** A request for 2 MiB returned that much only from the peer's memory. From its disk it returned one extent of 512 KiB, including
the padding of each write. The node then synced it before it asked again. One extent per round trip, disk read and sync is 15 MB/s at 30 ms.
No pacing was involved, which was one of the guesses.

**Fix.** A request names a range of 2 MiB of LSNs, and up to 8 are pending: as many bytes as the primary may have pending for one node.
The peer's reads, the transfer and the syncs overlap, so the slowest of the three sets the rate, not their sum. The peers take turns of 1 s.
A peer serves one request at a time, and reads at most 8 extents for it. A log of tiny writes therefore gives incomplete ranges, and the
window stays at one request.

| Option | Verdict |
| --- | --- |
| One request of 8 MiB | Not built. Still serial, and its encoding would hold the loop that serves page servers for milliseconds |
| Ranges without a limit on reads | Not built. 2 MiB of 60-byte writes are 140 MB of files, which a slow disk does not read within the timeout |

Processes on one machine at load 50-100, with 310 MB of backlog, 15 MB/s of writes, and a proxy that delays the responses to the node. One run
each. The time includes the start of the process.

| Delay | Before | After |
| --- | --- | --- |
| 5 ms | 8.2 s, and only by skipping to a checkpoint | 1.3 s, 265 MB/s |
| 20 ms | 186 MB behind after 25 s | 3.4 s, 109 MB/s |

A node still cannot gain on writes that saturate its own disk. The night was not repeated.

**Cost.** A peer's disk and link are busier while it lasts, with one read of 512 KiB at a time. Up to 16 MiB of responses on each side.

**Tests.** `LogCatchUpTest`, in virtual time.
