# Labels of loads

Code: `src/catalog/published_loads.cc`, `src/bulk_load/driver/load_identity.cc`, `src/bulk_load/formats/file_digest.cc`.

## What identifies a load

Format 1 compared the table's name, the file sizes and 32 samples of 4 KiB. A file of a million rows with one corrected
price passed for the published one, and so did `--mode delete` and a recreated table. All three exited with 0.

| Hash of all bytes | |
| --- | --- |
| One sequential hash before the load | Reads the input twice, on one thread |
| A hash of the map tasks' checksums | Depends on the split size, which depends on the loaders |
| A sum over blocks of 4 KiB, each seeded with its offset (chosen) | A map task already reads 4 KiB past its range, so it hashes the blocks that begin in it without any further read |

Compressed files and Parquet are hashed as stored, right after they are decoded, because the text that a later release
decodes from them may differ. Only a second run reads the input just to hash it. The hash is 64 bits of XXH3: it detects
mistakes, not forgery.

A table is its object id and its number of truncations, so a script that truncates and then repeats a label fails instead
of leaving an empty table. The map id alone would have been simpler, and format 1 has it, but it also changes in a rewrite,
after which the load's rows are still there. The cost is that a retry of an unknown outcome exits with 1 if the table was
emptied meanwhile; its message has the LSN of the publish.

Two ways to mix inputs turned up on the way. A loader that decoded a file again, after another had failed, did not notice
that the file had changed; it now compares the digest. And after a takeover both drivers have the same load id, so either
could report the other's publish as its own; each now compares the published identity with its own. Two more did not
involve labels: a file that was replaced by one of the same size between two tasks, and copies on two machines that
differed outside the samples. Modification times reveal the first, and select the copies that are compared in full.

## Where labels are kept

Every publish copied the `std::map` of all labels under the primary's commit lock. Every full catalog also had them: the
one that a new primary waits for, the one that each `sidedb load` reads, and each checkpoint of a page server.

| Option | |
| --- | --- |
| Rows of a system table | The label has up to 256 bytes, and so has the whole publish record |
| A map with shared nodes in every catalog | Fixes the publish, but not failovers or checkpoints |
| That map, complete only on log nodes (chosen) | One more request per load |

The primary starts its term without labels. The driver asks a log node, which also reports its term, and `BeginLoad`
applies only in that term. A label of an earlier term is then known to the log node, and one of this term to the primary.

`label_benchmark` applies the three records of a load in 2.4 us with 1,000 labels, 4.5 us with 100,000 and 3.2 us with a
million (CPU time of one run on a busy machine).

A log node's checkpoint still has all labels. It is written off the append path, and above 1 MiB only once the log has
grown by 16 times its size.

Generated labels contain their time, so expiry cuts a prefix off a second map. The catalog remembers the greatest expired
label, and a driver refuses any generated label up to it. A horizon in wall time was the first plan, but one wrong clock
would then have refused all generated labels until that time came.
