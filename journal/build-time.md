# Build time

**Problem.** CI took 29 minutes. The executable alone took 64 core-minutes to compile at a3b7a83, and `catalog.h` or `settings.h` reach over 400 of
its 671 files, so most changes recompiled most of it. An empty file that includes `execution_context.h` takes 5.0 s, and a typical file of the executor 7.8 s.

Six files of `src/sql/executor`, in CPU seconds, one run each on a busy machine:

| Option | CPU time | Verdict |
| --- | --- | --- |
| Separately, `-O2` | 46.6 | |
| `-Og -g0` | 37.2 | The optimizer was the wrong guess |
| A precompiled header with the libraries and `execution_context.h` | 25.6, and 16 for the header | About 200 MB for each library, and it is rebuilt before any other file can start |
| **One translation unit** | **13.4** | Chosen |

A precompiled header of only the standard library, Abseil, fmt and spdlog saved 15% on ten files from all directories.

**The choice.** A group has about five to nine files of one directory, chosen by a hash of their names. CMake's own batches would shift at each new file,
and so expose name clashes in files that nobody had touched. The executable now takes about 29 core-minutes. About 25 existing files clash, mostly by constants such as
`kRetryInterval`, and are compiled alone.

**Costs.** An edit of one file compiles its group, which takes about twice as long. A missing `#include` goes unnoticed while another file of the group
has it. A call could resolve to another file's overload; if that leaves its own function unused, `-Werror` reports it, as it did once.

**clang-tidy** results are cached by a hash of the checks, the flags and all included files (`scripts/run_clang_tidy.py`).
The first version parsed each file alone, to find missing includes. But one change of `catalog.h` empties most of that cache, and a cold run was still the
longest stage. It now checks the groups too. `misc-unused-using-decls` ignores included files, so it runs alone on the files with a using-declaration.
