# The documents contradicted each other

Found by a model that listed the promises of release 0.2.0: twelve points differed between two pages. The stronger
statement is the one to keep. For stale reads, rolled back log volumes, the p99 ratio, membership options and the output of
floats, it is now the documented one. A second review judged each sentence that had been narrowed instead:

| Stronger statement | Why the narrower one stays |
| --- | --- |
| A publish delays no transaction for more than 10 ms | It holds by default. `publish_long_hold_ms` is a released setting whose only purpose is to lift the bound |
| Each machine has limits for bulk work | A limit falls when that machine's nodes delay transactions. A machine with only loaders or scan workers has no such node, so its limit would never apply. What they ask of page servers is limited there |
| A load writes three log records | A seal names the replicas that hold the pages. After a move or a failover it must be repeated, or a publish could refer to pages that a replica lacks. Splits are the controller's records |
| A live client may pause its reading for any time | No timeout applies. But exempting its memory would let paused clients fill the budget and fail all other sessions |
| A `COPY` on the primary may use three times `memory_bytes` | It holds for the only large transaction. For several at once it would break the node's memory bound, which is the stronger promise |
| A scan worker's budget is `memory_bytes` | `chunk_cache_bytes` is a released setting that was always documented as additional. See the README's known issues for the rest |
