# Segment footers on demand

**Problem.** Parsed footers took 2.8 bytes per stored row outside every budget, and a start read them all: an estimated 2.8 GB and 17 s for a
server with 120 GB, whose replicas are replaced after 15 s.

| Option | Verdict |
| --- | --- |
| Evict only key filters and block indexes | Pages, layouts and stripes are about a third of a footer, by calculation, and would stay unbounded |
| A format with a two-level index | A miss would read kilobytes, but every stored segment would be rewritten. Not built |
| **Evict whole footers, and keep an outline** | No change of the format. A miss reads about 1 MB for a segment of 64 MiB |

A run holds `SegmentFile`s, each with counts, stamps and up to 64 page boundaries. Only `load_segment()` gives a `Segment`, so the compiler finds
every use of a footer. An event loop never loads one: such a read moves to the range pool. Estimates use the footer if it is cached, and the outline
otherwise. A lookup takes no lock, because a scan thread at idle priority may be preempted for a long time. Cached pages point into their footer, so its
eviction makes them unreachable.

The outlines have a file of their own, which is only a cache. In the checkpoint they would add megabytes to a file that is written every second.
After a start, footers are loaded in the background until their cache is nearly full.

`measure_growth.py metadata`, one run each on a busy 32-core machine, 2 s after a restart, with 12 MiB for footers:

| Rows | Read, 0.3.0 / de55e42 | Anonymous memory |
| --- | --- | --- |
| 2 million | 3.1 / 3.1 MB | 41 / 44 MiB |
| 20 million | 30.2 / 9.3 MB | 84 / 54 MiB |

In `measure_growth.py footers`, a server with 6,467 segments, as many as 120 GB has at 19 MB each, served its first row 0.47 s after its start, and 0.44 s with 654. A row then took 1.01 page misses and no footer.

**Not done.** Those segments are small, so a start with 120 GB itself was not measured, nor the CPU time of the lookup. Uniform reads over more footers than fit would
read one for most misses; that needs the two-level index. The footers of open loads are still read at a start. An uncached segment
counts as having no replaced bytes in `estimate_replaced_bytes`.

## Scrubbing

The scrubber visits files in name order, and stores the last name after each MiB. A restart continues there. The log nodes' scrubber starts over. With a kill in the middle of a pass, `measure_growth.py scrubbing` verified 916 MB of 915.

Saving so often in every pass made an idle server write for ever, which the random fault test found: it waits until the page servers stop writing. Only a
process's first pass does so now, and later ones save after each 256 MiB.
