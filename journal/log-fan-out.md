# The log's fan-out to many page servers

A log node parsed and filtered every record once for each reader. `RoutedTail` now parses the newest records once, finds each mutation's readers with one
binary search, and keeps their shares for 8 MiB. A reader that lags by over 1 MiB or has a new filter uses the old path, as do catalog changes and the
parts of large transactions. A sorted index of each entry was rejected by calculation: an entry has about as few mutations as a filter has ranges.

`measure_growth.py fan-out`: CPU seconds for 60,000 updates at 2,000/s, in one run each on a busy machine. The builds also differ in the log's write path.

| Page servers | Log nodes, 0.3.0 / de55e42 | Primary | Primary's sent MB |
| --- | --- | --- | --- |
| 12 | 31.4 / 28.0 | 19.2 / 19.9 | 28.0 / 27.1 |
| 128 | 50.2 / 46.8 | 21.4 / 19.2 | 31.2 / 28.9 |

**No gain is shown.** The 116 further servers cost both builds 19 s, so at this rate the cost is in the requests, one per reader every 5 ms, and not in the
parsing. By calculation parsing takes 0.4 cores on each log node at 30,000 bookings/s; that remains to be measured. The primary's polling was left as it is,
since its cost is within the noise. Packets were [counted later](read-forwarding.md#the-log-nodes).
