# Building DuckDB from source

**Problem.** The executable linked conda-forge's `libduckdb.so` and defined 59 of its symbols again, relying on the dynamic linker to prefer them.
Five private classes were redeclared by their first members. The only guard was the version string. Another build of the same version, with
more inlining or `-Bsymbolic`, would have dropped fixes of wrong results without any message, and the build was not pinned.

| Option | Verdict |
| --- | --- |
| Pin the exact conda build, and keep the overrides | Safe today, but a fix can only wrap a whole function. That had led to thread-local flags between functions, and to reusing `SortedRun::finalized` for another meaning |
| A static library | Not tried. Each executable that has DuckDB would link 50 MB again at each change |
| **A shared library from the checksummed source, with patches** | Chosen: 13 patches, about 50 core-minutes without a cache and 2 with one |

The library is linked with `-Bsymbolic-functions`, so an override would now have no effect at all instead of a fragile one. What needs SideDB's
state (planning steps, interrupts, the owner of a block) is a callback in `EmbedderHooks`. One more callback exists only for the test of a race, which used
to pause a thread by overriding a symbol. The ICU, JSON and autocomplete extensions are left out, because nothing loaded them; that also takes
ICU out of the package. conda-forge's library stays in the environment as the benchmarks' peer, and to write Parquet test files.

**What went wrong on the way.**

- The source package has no jemalloc, while the conda build had it, and the worker's memory limits depend on its purging
  (`bug-scan-worker-keeps-free-memory.md`). glibc's allocator would have been a silent change. A patch uses conda-forge's prefixed jemalloc,
  with the options that `mallctl` reported for the old library. The old one had 32 arenas on 32 cores; the new one always has 32.
- Globbing the sources failed: the package holds files of older releases. The list now comes from its `binding.gyp`.
- `DUCKDB_DISABLE_EXTENSION_LOAD` does not compile in 1.4.3. Loading stays disabled by the configuration.
- With a second directory in the executable's search path, CMake padded that path with an empty entry, and its search for libraries stopped
  there. The installed directory then held the host's libpq 15 and libstdc++, with only warnings about other libraries. `test_installation.py` now compares
  each installed library with the environment's.

**Not measured:** the speed of this build against the old one. It has `-O3`, `x86-64-v2` and no calls through the PLT.
