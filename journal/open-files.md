# More files than descriptors

## Problem

Each segment kept its descriptor. 600 tables with an index each, written continuously, exhausted a limit of 4,096 on all
three page servers. The next `open()` of the segment directory failed, which counted as a failed sync and ended the
process, and the restart failed on the same segments. A load kept one more descriptor for each compressed input file.
Accepted connections could take the last descriptor of any node.

## Options

| Option | Verdict |
| --- | --- |
| Open a segment for each read | Not built: two more system calls on every miss, also where descriptors are plentiful |
| Pack small segments into shared files | Not built: a new stored format, and the count would still grow with the data |
| A cache of descriptors inside the page server | Not built: log files and uploads in progress need the same |
| A cache of descriptors under `FileSystem` | Chosen |

## Design

`DescriptorCache` wraps the files of direct I/O and keeps an eighth of the limit open, with second-chance eviction. A read
of a file that has its descriptor adds one uncontended lock and one reference count. Under the systemd unit's limit,
131,072 files stay open, so reopening is for small limits only.

Readers rely on a removed file staying readable. So a removal first gives each open file of that name a descriptor that
is never evicted. One slow scan request holds a view of all replicas, and a drop of 10,000 tables would then need 10,000
descriptors; beyond the cache's capacity the removal fails instead, and the checkpointer repeats it a second later.

Linux gives out the lowest free descriptor. Closing every accepted connection whose descriptor is in the last quarter of
the limit therefore reserves that quarter for files and outgoing connections, without counting anything.

A load's decoded files have no name, so that a killed command leaves nothing behind, and cannot be reopened. They now
share spill files of up to 1 GiB.

## The rest of 10,000 tables

With descriptors solved, creating 10,000 tables with an index and a sequence each took 572 s of the primary's CPU time
on a busy machine. Each catalog change copied three `std::map`s of all objects, on every node, and each
sequence's first value is such a change. They are now `SharedMap`s, whose copies share chunks of 64 entries. A new table's
servers are chosen from the newest 1,024 objects, and a page server keeps its unchanged replicas. Looking up a name is
still linear in the number of tables. The same statements then took 16 s of CPU time. The primary's 4 GB of resident memory
looked like retained catalogs, but were its prefaulted cache.
