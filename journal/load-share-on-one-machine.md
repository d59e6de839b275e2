# A load's share on one machine

**Problem.** In a night on one machine, loads used 0.8-2.1 cores of a limit of 6-7, although they have three times the weight of scans. The guess was that loaders have too few runnable threads.

**Method.** The limits were fixed and bulk threads had normal priority, so only the token buckets divided the machine. No night had a wrong answer.

## The guess was wrong

One night of 6 million rows at 4 cores and 250 MB/s:

| Phase | Loads' threads that run or wait for CPU tokens | That wait for the disk | Loads' cores | Loads' disk use |
| --- | --- | --- | --- | --- |
| Map | 18-25 | None | 2.3-2.5: their weight's 60% | None |
| Build, after its first second | Under 1 | 21-36 | 0.1-0.4 | Their weight's 75% or more |

A load needs the CPU first and the disk afterwards, and cannot save its share of one while it waits for the other. A refreshed row costs about 2.5 µs in the map phase and 400 bytes of the disk's budget in the build,
and a load 0.4-0.6 s for its plan and publish. By that count, 550,000 rows/s in refreshes of 4 million need about 6 cores and 550 MB/s while scans run.

## Greater weights

Nights of 5 million rows with 20 analysts and 2,000 transactions/s at 3 cores and 200 MB/s, in a different order on each of three machines of 8 cores, at 099c0184.

| Weight of loads; scans have 3 | Refresh, thousand rows/s | Map; build, s | With merges | Scans, million rows/s | Slowest query, s |
| --- | --- | --- | --- | --- | --- |
| **9** | 183, 227, 245 | 1.3-2.4; 2.4 | 77, 85, 84 | 53, 71, 70 | 8.6, 8.6, 8.1 |
| 27 | 216, 259, 284 | 1.0-1.8; 2.1-2.2 | 80, 81, 90 | 48, 65, 62 | 11.4, 12.3, 12.0 |
| 81 | 226, 304, 309 | 0.9-1.6; 2.0-2.2 | 85, 91, 92 | 39, 57, 51 | 15.5, 14.3, 14.0 |

The weight stays at 9. Three times as much gives the refresh 16%, but its rate with merges only 2%, and costs scans 9% of their rate and the slowest query 40%. Even with nearly the whole budget, the refresh gains under a third:
the limits themselves stand in the way.

## Charging the event loops

The event loops of scan workers and loaders run outside the budget, which might favor scans. With `bench/experiments/charged_event_loops.patch`, each such node pays at every report for the CPU time
that its pools have not. The same nights ran at a164638a, in both orders on three machines:

| | Refresh, thousand rows/s | Scans, million rows/s | Cores of scan workers; of loaders |
| --- | --- | --- | --- |
| **Not charged** | 240, 229, 245 | 78, 73, 75 | 1.94-2.01; 0.48-0.50 |
| Charged | 230, 222, 217 | 58, 58, 59 | 1.74-1.78; 0.50 |

Loads gained nothing, because they had their weight's share of the limit already. The charge only acts as a lower limit, which the controller can choose by itself, so it was left out. It was not run under the controller.
