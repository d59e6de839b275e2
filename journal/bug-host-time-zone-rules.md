# Nodes could disagree about time zones

**Found by** a model, from reading.

**Effect.** Abseil read each zone from the host's `/usr/share/zoneinfo`. A loader, the primary and each scan worker could so convert
one value differently, and a distributed query could group one instant into two days. A host without those files refused all zone names.

**Options.** Installing the files beside the executable and setting `TZDIR` needs a search for that directory, and does not cover
test executables. Sending rules with each request covers only scans. Compiling them in costs 0.4 MB and has no failure mode.

**Fix.** The build turns the locked `tzdata` into a table, which Abseil's `zone_info_source_factory` reads, with no fallback to files. The table
also replaces five guesses at a name's capitals, so `america/port_of_spain` now works as in PostgreSQL.

**What remains.** Two releases with different rules disagree while a cluster runs both. Names that only hosts have, such as `posix/Europe/Oslo`, are gone.

**Tests.** `tests/cluster/test_time_zone_rules.py` gives the nodes a host on which Oslo has Tokyo's rules, and compares every zone with
PostgreSQL at five dates. Both tests fail on a3b7a83.
