# The upgrade from 405b6710 is a full stop

**Problem.** 405b6710 introduced [cluster versions](cluster-version.md), so that a later release could replace one node at a time, and behave like the older one until `finalize-upgrade`. The fixes that followed it
change what a missing access entry means, what the primary sends to workers and gateways, and how the log skips positions.

| Option | Verdict |
| --- | --- |
| Gate each fix on version 2, which `finalize-upgrade` sets | Every writer and RPC needs the old path too, and that path is the bug. An upgraded cluster would keep losing data and leaking privileges until an extra command |
| **The first term sets version 2** | Chosen. The fixes hold from the first start. Records of version 1 are only replayed |

**Cost.** The upgrade needs a stop of all nodes, which the manual of 405b6710 said that later upgrades would not. The mechanism stays for the next release, and it has still been tested only with a simulated one.
