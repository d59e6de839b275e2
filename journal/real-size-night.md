# The night at real size

Code: `bench/multi_host/`, `src/bench/final_verifier.cc`. [Many machines](many-machines.md) has the earlier runs with 600 million rows.

## The benchmark's own limits

| What grew | With | Now |
| --- | --- | --- |
| The final check: a copy of the history, and hash tables of all its writes | The night's duration: about 250 bytes for each transaction by calculation, so 13 GB in 30 minutes | It matches a million transactions at a time, by voyage and then by key range. The history itself keeps 48 bytes for each |
| Input files | The number of refreshes | `--limit-input-disk` keeps one. It is off by default, since generating the next one then falls into the loaded period |

**Wrong guess.** That the expected answers grow with the table. Their largest map holds 2,000 customers at any size.

The first rehearsal, with one loopback address for each host, failed at its first load: a load now refuses an empty import directory, and the
benchmark wrote `voyages` to one disk only. No test had two input disks. Each disk now gets a file.

## Question 1: does a tenth of the layout work, and what would the whole cost?

A rehearsal of 8 million rows on one machine passed, and took 27 µs of the bulk roles' CPU time for each row: 45 core-hours at 6 billion. That machine has
59 GB of disk, and 600 million rows need about 240. So it cannot say:

- whether 60 million rows for each page server and 30 million refreshed rows for each worker host fit disks of 32 GiB, with a server lost;
- how long each step takes when traffic passes through a network, and so how many core-hours the full size needs;
- whether the night passes with faults when page servers have only 2 cores.

The cluster has the full layout's size for each host, and a tenth of its page servers and worker hosts: 20 machines with 58 cores.
